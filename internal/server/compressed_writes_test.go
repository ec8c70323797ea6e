package server

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// sendCountingConnection adds the size of each write to sentBytes.
type sendCountingConnection struct {
	net.Conn
	sentBytes *atomic.Int64
}

func (c sendCountingConnection) Write(data []byte) (int, error) {
	c.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func TestGoClientCompressesItsWrites(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const requestCount, textBytes = 50, 2000
		west := startCluster(t).west
		var sentBytes atomic.Int64
		store, err := client.Connect(t.Context(), client.Config{
			Routes: map[string]string{"west": west.local.Self.ClientAddress},
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := memnet.Dial(ctx, network, address)
				return sendCountingConnection{connection, &sentBytes}, err
			},
		})
		requireNoError(t, err)
		defer store.Close()
		var unfinished sync.WaitGroup
		for index := range requestCount {
			unfinished.Add(1)
			write := newNoteWrite(fmt.Sprint(index), strings.Repeat("t", textBytes))
			store.WriteAsync(t.Context(), "west", []*sheafv1.Write{write}, func(_ []*sheafv1.WriteResult, err error) {
				defer unfinished.Done()
				if err != nil {
					t.Errorf("write %d failed with %v, expected its commit", index, err)
				}
			})
		}
		unfinished.Wait()
		if actual, limit := sentBytes.Load(), int64(requestCount*textBytes/4); actual > limit {
			t.Errorf("the client sent %d bytes, expected at most %d", actual, limit)
		}
		if actual := len(west.readAgreed(t).Cells); actual != requestCount {
			t.Errorf("the overlap has %d cells, expected %d", actual, requestCount)
		}
	})
}

func TestOversizedCompressedFrameEndsTheInput(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		connection, request := startCluster(t).west.upgradeConnection(t), encodeRequest(t, newPositionWrite("train", 1))
		connection.sendBytes(t, multiplex.AppendCompressed(nil, bytes.Repeat(request, 2)))
		connection.checkResponse(t, "", 1)
		connection.checkResponse(t, "", 1)
		connection.sendBytes(t, multiplex.AppendCompressed(nil, bytes.Repeat(request, multiplex.MaxCompressedRequestBytes/len(request)+1)))
		connection.checkEnd(t)
	})
}
