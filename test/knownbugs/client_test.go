//go:build knownbugs

package knownbugs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

// acceptUpgrade starts a multiplexed connection as the previous release does.
func acceptUpgrade(response http.ResponseWriter, request *http.Request) (net.Conn, io.Reader, error) {
	connection, buffer, err := http.NewResponseController(response).Hijack()
	if err != nil {
		return nil, nil, err
	}
	// After a failure, the caller's first read fails too.
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", request.Header.Get("Upgrade"))
	return connection, buffer, nil
}

// serveSilentConnection reads every request of a multiplexed connection and answers none.
func serveSilentConnection(response http.ResponseWriter, request *http.Request) {
	if connection, buffer, err := acceptUpgrade(response, request); err == nil {
		defer connection.Close()
		_, _ = io.Copy(io.Discard, buffer)
	}
}

// simulateLargeWriteToSilentNode expects an attempt of 3 MB to end after ResponseTimeout. It runs in real time.
func simulateLargeWriteToSilentNode(t *testing.T) string {
	const responseTimeout, maxDuration, writeCount = 2 * time.Second, 10 * time.Second, 50
	server := httptest.NewServer(http.HandlerFunc(serveSilentConnection))
	defer server.Close()
	store, err := client.Connect(t.Context(), client.Config{
		Routes: map[string]string{"depot": server.Listener.Addr().String()}, ResponseTimeout: responseTimeout, DisableRetries: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var writes []*sheafv1.Write
	for index := range writeCount {
		value := &sheafv1.Value{Kind: &sheafv1.Value_Text{Text: strings.Repeat("x", 60_000)}}
		writes = append(writes, &sheafv1.Write{Strip: "depot", Field: "note", Key: fmt.Sprint(index), Value: value})
	}
	ctx, cancel := context.WithTimeout(t.Context(), maxDuration)
	defer cancel()
	if _, err = store.Write(ctx, "depot", writes...); errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Sprintf("the attempt lasted %v with a ResponseTimeout of %v: %v", maxDuration, responseTimeout, err)
	}
	t.Log(err)
	return ""
}
