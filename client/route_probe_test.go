package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func (n *fakeNode) answerProbe(ctx context.Context) (*sheafv1.ReadTileResponse, error) {
	if n.isFrozen.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if n.isIsolated.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the tile has no owner in reach"))
	}
	return new(sheafv1.ReadTileResponse), nil
}

func getAddress(t *testing.T, store *client.Client) string {
	t.Helper()
	address, err := store.GetAddress(t.Context(), tileName)
	if err != nil {
		t.Fatal(err)
	}
	return address
}

func TestUnconfirmedReadsLeaveOnlyForANodeThatServes(t *testing.T) {
	for name, isUnconfirmed := range map[string]func(*client.Client) bool{
		"overlap": func(store *client.Client) bool {
			response, _ := store.ReadOverlap(context.Background(), &sheafv1.ReadOverlapRequest{Tile: tileName, Overlap: "a"})
			return response.Reason != 0
		},
		"empty private strip": func(store *client.Client) bool {
			response, _ := store.ReadTile(context.Background(), &sheafv1.ReadTileRequest{Tile: tileName, Strips: []string{"private"}})
			return response.OwnerUnconfirmed
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				store, first := connectThroughReadGateways(t)
				poll := func(duration time.Duration) (wasUnconfirmed bool) {
					for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
						wasUnconfirmed = isUnconfirmed(store)
					}
					return wasUnconfirmed
				}
				first.isIsolated.Store(true)
				if poll(time.Second) {
					t.Fatal("the reads are still unconfirmed after 1 s, although the other gateway reaches the owner")
				}
				second := getAddress(t, store)
				first.other.isIsolated.Store(true)
				if poll(20 * time.Second); getAddress(t, store) != second {
					t.Error("the client has left its gateway for one that reaches no owner either")
				}
			})
		})
	}
}

// While its network is down, a client's calls fail at every node. The first node to answer afterwards used to get all tiles.
func TestTileStaysAtItsOwnerAfterAnOutageOfTheClient(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		nodes := startReadableCluster(t)
		var isDown atomic.Bool
		config := client.Config{Seeds: []string{nodes[1].address}, RetryTimeout: 20 * time.Second}
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := memnet.Dial(ctx, network, address)
			return interruptibleConnection{connection, &isDown}, err
		}
		store, err := client.Connect(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		for outage := time.Second; outage < 4*time.Second; outage += 130 * time.Millisecond {
			checkReadSucceeds(t, store, &sheafv1.ReadOverlapRequest{})
			topologyCount := nodes[0].topologyRequestCount.Load()
			isDown.Store(true)
			time.AfterFunc(outage, func() { isDown.Store(false) })
			checkReadSucceeds(t, store, &sheafv1.ReadOverlapRequest{})
			if actual := getAddress(t, store); actual != nodes[0].address {
				t.Fatalf("after an outage of %v the tile is called at %s, expected its owner at %s", outage, actual, nodes[0].address)
			}
			time.Sleep(2 * time.Second)
			if count := nodes[0].topologyRequestCount.Load() - topologyCount; count > 0 {
				t.Fatalf("an outage of %v has caused %d requests for the topology, expected none", outage, count)
			}
		}
	})
}

// interruptibleConnection fails while isDown is set.
type interruptibleConnection struct {
	net.Conn
	isDown *atomic.Bool
}

func (c interruptibleConnection) Write(data []byte) (int, error) {
	if c.isDown.Load() {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return c.Conn.Write(data)
}
