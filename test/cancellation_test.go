package test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// stallableConnection sends nothing while uplink is locked.
type stallableConnection struct {
	net.Conn
	uplink *sync.RWMutex
}

func (c stallableConnection) Write(data []byte) (int, error) {
	c.uplink.RLock()
	defer c.uplink.RUnlock()
	return c.Conn.Write(data)
}

// A merged request holds many calls, so the node's log shows how many requests the client has sent.
func TestCancelledBacklogCommitsOnlyTheRequestsInFlight(t *testing.T) {
	const callCount, producerWindow = 50_000, 128
	f, uplink := startFixture(t, localcluster.Options{}), new(sync.RWMutex)
	store := f.connect(client.Config{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, network, address)
		return stallableConnection{connection, uplink}, err
	}})
	must(store.Write(f.ctx, "west", newPositionWrite("west-depot", "warm-up", 1)))(t)

	ctx, cancel := context.WithCancel(f.ctx)
	var calls sync.WaitGroup
	var refusedCount, acknowledgedCount atomic.Int64
	calls.Add(callCount)
	uplink.Lock()
	for index := range int64(callCount) {
		store.WriteAsync(ctx, "west", []*sheafv1.Write{newPositionWrite("west-depot", "train", index)}, func(_ []*sheafv1.WriteResult, err error) {
			if err == nil {
				acknowledgedCount.Add(1)
			} else if errors.Is(err, client.ErrRefused) {
				refusedCount.Add(1)
			}
			calls.Done()
		})
	}
	cancel()
	uplink.Unlock()
	calls.Wait()

	var requestCount, writeCount int64
	for _, change := range f.listWestChanges()[1:] {
		requestCount, writeCount = requestCount+1, writeCount+int64(len(change.Writes))
	}
	if refused := refusedCount.Load(); requestCount > producerWindow || refused == 0 || writeCount < acknowledgedCount.Load() || writeCount > callCount-refused {
		t.Errorf("%d requests committed %d calls, of %d with %d acknowledged and %d refused; expected at most %d requests, and no refused call",
			requestCount, writeCount, callCount, acknowledgedCount.Load(), refused, producerWindow)
	}
}

// listWestChanges returns every request that has committed at the tile "west".
func (f *fixture) listWestChanges() (changes []*sheafv1.Change) {
	err := f.store.StreamChanges(f.ctx, westChangesRequest, func(response *sheafv1.StreamChangesResponse) error {
		for _, part := range response.Tiles {
			changes = append(changes, part.Changes...)
		}
		if response.BehindTileCount == 0 {
			return errCaughtUp
		}
		return nil
	})
	if !errors.Is(err, errCaughtUp) {
		f.t.Fatal(err)
	}
	return changes
}
