package workload

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestBacklogDoesNotCountAsWrittenLate(t *testing.T) {
	send, sent := make(chan string), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/stream" {
			return
		}
		writer.(http.Flusher).Flush()
		for text := range send {
			_, _ = io.WriteString(writer, text) // The client reports a missing byte.
			writer.(http.Flusher).Flush()
			sent <- struct{}{}
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	defer close(send)

	var clock time.Duration
	client := &http.Client{Transport: &orderingTransport{next: server.Client().Transport, now: func() time.Duration { return clock }}}
	ctx, body := trackStreamOrder(t.Context())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+"/stream", nil)
	if err != nil {
		t.Fatal(err)
	}
	stream, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Body.Close()
	write := func(text string) {
		send <- text
		<-sent
	}
	expectWrittenAfter := func(expected time.Duration) {
		t.Helper()
		if _, err := io.ReadFull(stream.Body, make([]byte, 1)); err != nil || body.writtenAfter != expected {
			t.Fatalf("writtenAfter is %v with error %v, expected %v", body.writtenAfter, err, expected)
		}
	}

	// Two writes wait in the client while a later call is answered.
	write("a")
	write("b")
	clock = time.Second
	probe, err := client.Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	probe.Body.Close()
	expectWrittenAfter(0)
	expectWrittenAfter(0)
	write("c")
	expectWrittenAfter(time.Second)
}
