package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// connectToFrameServer returns a client of a node that sends an empty response to each frame that the filter of its connection accepts.
func connectToFrameServer(t *testing.T, config client.Config, newFilter func() func(multiplex.Kind) bool) *client.Client {
	address := startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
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
		isAnswered, frames := newFilter(), multiplex.NewReader(buffers, multiplex.MaxRequestBytes)
		_, err = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", multiplex.Protocol)
		for err == nil {
			var frame multiplex.Frame
			if frame, err = frames.ReadFrame(); err == nil && isAnswered(frame.Kind) {
				_, err = connection.Write(multiplex.AppendFrame(nil, multiplex.Frame{Kind: multiplex.KindResponse, CallID: frame.CallID}))
			}
		}
	}))
	config.Routes = map[string]string{tileName: address}
	store := connectInMemory(t, config)
	return store
}

func TestSilentMultiplexedConnectionIsReplaced(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		var connectionCount atomic.Int32
		store := connectToFrameServer(t, client.Config{ResponseTimeout: 100 * time.Millisecond, RetryTimeout: time.Minute}, func() func(multiplex.Kind) bool {
			// The first connection answers nothing, like one to a machine that has lost power.
			isSilent := connectionCount.Add(1) == 1
			return func(multiplex.Kind) bool { return !isSilent }
		})
		if _, err := store.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: tileName}); err != nil || connectionCount.Load() < 2 {
			t.Errorf("the read returned %v after %d connections, expected success on a second one", err, connectionCount.Load())
		}
	})
}

func TestUnansweredWriteFailsWithoutEndingAConnectionThatHasOtherInput(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		var connectionCount atomic.Int32
		store := connectToFrameServer(t, client.Config{DisableRetries: true}, func() func(multiplex.Kind) bool {
			connectionCount.Add(1)
			return func(kind multiplex.Kind) bool { return kind != multiplex.KindWrite }
		})
		outcome := make(chan error, 1)
		store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite("k", 1)}, func(_ []*sheafv1.WriteResult, err error) { outcome <- err })
		for isLast := false; !isLast; time.Sleep(10 * time.Millisecond) {
			isLast = len(outcome) > 0
			checkReadSucceeds(t, store, &sheafv1.ReadOverlapRequest{})
		}
		if err := <-outcome; !errors.Is(err, client.ErrUnknownOutcome) || connectionCount.Load() != 1 {
			t.Errorf("the write ended with %v after %d connections, expected an unknown outcome and 1", err, connectionCount.Load())
		}
	})
}
