package ingest

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestFetchExplainsInvalidFeedsWithoutTheQuery(t *testing.T) {
	for body, expected := range map[string]string{
		"":                     "0 bytes have no header",
		"<html>sign in</html>": "text/html; charset=utf-8, expected a GTFS Realtime FeedMessage",
		"\x1f\x8b\x08\x00":     "application/x-gzip",
		`{"error": "quota"}`:   "have no header",
		`{"header": {"incrementality": "DIFFERENTIAL"}}`: "expected FULL_DATASET",
		strings.Repeat(" ", maxFeedBytes+1):              "exceeds the limit",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, body) }))
		source := Source(server.URL + "/feed?key=secret")
		_, err := source.Fetch(t.Context(), http.Header{})
		server.Close()
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("the error for %.40q is %v, expected %q and no query", body, err, expected)
		}
	}
}

func TestJSONFeedMayHaveAByteOrderMark(t *testing.T) {
	for _, encoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		data, _ := encoding.NewEncoder().Bytes([]byte(`{"header": {"timestamp": 7}}`))
		if feed, err := decodeFeed(data); feed.GetHeader().GetTimestamp() != 7 {
			t.Errorf("in %v the feed is {%v} with the error %v, expected the timestamp 7", encoding, feed, err)
		}
	}
}

func TestFetchSendsTheAPIKeyOnlyToItsOrigin(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Key")+request.Referer() != "" {
			t.Errorf("the other origin received %v, expected no key", request.Header)
		}
		_, _ = io.WriteString(response, `{"header": {}}`)
	}))
	defer other.Close()
	origin := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Key") == "secret" {
			http.Redirect(response, request, other.URL, http.StatusFound)
		}
	}))
	defer origin.Close()
	if _, err := Source(origin.URL+"?key=secret").Fetch(t.Context(), http.Header{"X-Key": {"secret"}}); err != nil {
		t.Error(err)
	}
}

func TestFetchDecodesGzipDespiteAcceptEncoding(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if encodings := request.Header.Get("Accept-Encoding"); encodings != "gzip" {
			t.Errorf("Accept-Encoding is %q, expected only gzip", encodings)
		}
		response.Header().Set("Content-Encoding", "gzip")
		compressor := gzip.NewWriter(response)
		_, _ = io.WriteString(compressor, `{"header": {}}`)
		_ = compressor.Close()
	}))
	defer server.Close()
	for _, encodings := range []string{"gzip", "gzip, deflate, br"} {
		if _, err := Source(server.URL).Fetch(t.Context(), http.Header{"Accept-Encoding": {encodings}}); err != nil {
			t.Errorf("with Accept-Encoding %q: %v", encodings, err)
		}
	}
}
