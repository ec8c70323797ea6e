package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/client"
)

func TestSilentMultiplexedConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	var connectionCount atomic.Int32
	// The first connection answers nothing, like one to a machine that has lost power.
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != multiplex.Path {
			http.NotFound(writer, request)
			return
		}
		connection, buffers, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer connection.Close()
		isSilent, frames := connectionCount.Add(1) == 1, multiplex.NewReader(buffers, multiplex.MaxRequestBytes)
		_, err = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", multiplex.Protocol)
		for err == nil {
			var frame multiplex.Frame
			if frame, err = frames.ReadFrame(); err == nil && !isSilent {
				_, err = connection.Write(multiplex.AppendFrame(nil, multiplex.Frame{Kind: multiplex.KindResponse, CallID: frame.CallID}))
			}
		}
	}))
	defer node.Close()
	store, err := client.Connect(t.Context(), client.Config{
		Routes: map[string]string{tileName: strings.TrimPrefix(node.URL, "http://")}, ResponseTimeout: 100 * time.Millisecond, RetryTimeout: time.Minute,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if _, err := store.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: tileName}); err != nil || connectionCount.Load() < 2 {
		t.Errorf("the read returned %v after %d connections, expected success on a second one", err, connectionCount.Load())
	}
}
