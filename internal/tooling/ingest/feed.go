package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const (
	maxFeedBytes = 64 << 20
	fetchTimeout = 30 * time.Second
)

// tripDeleted is the schedule_relationship DELETED, which is newer than the bindings.
const tripDeleted realtime.TripDescriptor_ScheduleRelationship = 7

// deletedNamePattern matches the name of tripDeleted in JSON, which the decoder would discard.
var deletedNamePattern = regexp.MustCompile(`("schedule(?:_r|R)elationship"\s*:\s*)"DELETED"`)

// Source is the path or the URL of a feed.
type Source string

// IsURL reports whether s begins with http:// or https://.
func (s Source) IsURL() bool {
	return strings.HasPrefix(string(s), "http://") || strings.HasPrefix(string(s), "https://")
}

// String omits a URL's user and query, which often hold an API key.
func (s Source) String() string {
	if !s.IsURL() {
		return string(s)
	}
	parsed, err := url.Parse(string(s))
	if err != nil {
		return "an invalid URL"
	}
	return parsed.Scheme + "://" + parsed.Host + parsed.Path
}

// Fetch returns the feed, which is in protobuf's binary or JSON encoding. A request for a URL has header.
func (s Source) Fetch(ctx context.Context, header http.Header) (*realtime.FeedMessage, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	feed, err := s.readFeed(ctx, header)
	if urlError, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = urlError.Err
	}
	if err != nil {
		return nil, fmt.Errorf("feed %s: %w", s, err)
	}
	return feed, nil
}

func (s Source) readFeed(ctx context.Context, header http.Header) (*realtime.FeedMessage, error) {
	input, err := s.open(ctx, header)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := io.ReadAll(io.LimitReader(input, maxFeedBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFeedBytes {
		return nil, fmt.Errorf("the size exceeds the limit of %d MiB", maxFeedBytes>>20)
	}
	return decodeFeed(data)
}

func (s Source) open(ctx context.Context, header http.Header) (io.ReadCloser, error) {
	if !s.IsURL() {
		return os.Open(string(s))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, string(s), nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	// The transport asks for gzip, and decodes it, only if the request has no Accept-Encoding.
	if !strings.EqualFold(header.Get("Accept-Encoding"), "identity") {
		request.Header.Del("Accept-Encoding")
	}
	response, err := (&http.Client{CheckRedirect: createRedirectCheck(header)}).Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("the HTTP status is %d, expected 200", response.StatusCode), response.Body.Close())
	}
	return response.Body, nil
}

// createRedirectCheck keeps header, and the query in a Referer, from other origins.
func createRedirectCheck(header http.Header) func(*http.Request, []*http.Request) error {
	const maxRedirectCount = 10
	return func(request *http.Request, previous []*http.Request) error {
		if len(previous) > maxRedirectCount {
			return fmt.Errorf("more than %d redirects", maxRedirectCount)
		}
		request.Header.Del("Referer")
		if first := previous[0].URL; request.URL.Scheme != first.Scheme || request.URL.Host != first.Host {
			for name := range header {
				request.Header.Del(name)
			}
		}
		return nil
	}
}

// decodeFeed allows missing required fields, since one faulty entity must not cost the others.
func decodeFeed(data []byte) (*realtime.FeedMessage, error) {
	feed := new(realtime.FeedMessage)
	err := proto.UnmarshalOptions{AllowPartial: true, DiscardUnknown: true}.Unmarshal(data, feed)
	if err != nil {
		// A binary feed begins with a line feed, and its next byte may be a brace.
		text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // The decoders replace invalid input.
		if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
			return nil, fmt.Errorf("the %d bytes look like %s, expected a GTFS Realtime FeedMessage in binary or JSON: %w",
				len(data), http.DetectContentType(data), err)
		}
		text = deletedNamePattern.ReplaceAll(text, fmt.Appendf(nil, "${1}%d", tripDeleted))
		err = protojson.UnmarshalOptions{AllowPartial: true, DiscardUnknown: true}.Unmarshal(text, feed)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("expected a GTFS Realtime FeedMessage: %w", err)
	case feed.Header == nil:
		return nil, fmt.Errorf("the %d bytes have no header, expected a GTFS Realtime FeedMessage", len(data))
	case feed.Header.GetIncrementality() != realtime.FeedHeader_FULL_DATASET:
		return nil, fmt.Errorf("incrementality is %v, expected FULL_DATASET", feed.Header.GetIncrementality())
	default:
		return feed, nil
	}
}
