package client_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// withoutTimeouts leaves a client only the backups to learn of a new owner from.
var withoutTimeouts = client.Config{ResponseTimeout: time.Hour, RetryTimeout: time.Hour}

func checkWriteSucceeds(t *testing.T, store *client.Client, value int64) {
	t.Helper()
	if _, err := store.Write(t.Context(), tileName, newWrite("k", value)); err != nil {
		t.Fatal(err)
	}
}

func checkAddress(t *testing.T, store *client.Client, expected string) {
	t.Helper()
	if actual, err := store.GetAddress(t.Context(), tileName); actual != expected {
		t.Errorf("the tile's address is %q (error %v), expected %q", actual, err, expected)
	}
}

func checkReadSucceeds(t *testing.T, store *client.Client, request *sheafv1.ReadOverlapRequest) {
	t.Helper()
	request.Tile = tileName
	if _, err := store.ReadOverlap(t.Context(), request); err != nil {
		t.Fatal(err)
	}
}

// startReadableCluster returns three replicas that answer reads.
func startReadableCluster(t *testing.T) []*fakeNode {
	nodes := startFakeCluster(t, 3)
	nodes[0].serveRead = func() *sheafv1.ReadOverlapResponse { return &sheafv1.ReadOverlapResponse{} }
	return nodes
}

// electOnSuspicion makes the node take the tile over when a client first reports the owner to it.
func (n *fakeNode) electOnSuspicion() {
	elect := sync.OnceFunc(n.takeOwnership)
	n.update(func() {
		n.handleLocate = func(called *fakeNode) {
			if called == n {
				elect()
			}
		}
	})
}

func TestCallsFollowAnElectionThatTheyStart(t *testing.T) {
	for name, fail := range map[string]func(*fakeNode){
		"frozen": func(node *fakeNode) { node.isFrozen.Store(true) },
		"killed": func(node *fakeNode) { _ = node.server.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				nodes := startReadableCluster(t)
				store := nodes[2].connect(t, withoutTimeouts)
				checkWriteSucceeds(t, store, 1)
				fail(nodes[0])
				nodes[1].electOnSuspicion()
				checkWriteSucceeds(t, store, 2)
				fail(nodes[1])
				nodes[2].electOnSuspicion()
				checkReadSucceeds(t, store, &sheafv1.ReadOverlapRequest{})
				checkAddress(t, store, nodes[2].address)
				if actual := nodes[2].getHistory("k"); !slices.Equal(actual, []int64{1, 2}) {
					t.Errorf("history is %v, expected [1 2]", actual)
				}
			})
		})
	}
}

func TestSingleAttemptReachesTheCurrentOwner(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		nodes := startReadableCluster(t)
		// An announcement of the owner would rightly end an attempt whose refusal takes another 80 ms.
		nodes[0].namesOwnerOnlyInRefusals.Store(true)
		nodes[1].takeOwnership()
		store := nodes[2].connect(t, client.Config{DisableRetries: true})
		checkWriteSucceeds(t, store, 1)
		nodes[2].takeOwnership()
		checkReadSucceeds(t, store, &sheafv1.ReadOverlapRequest{})
	})
}

func TestSlowOwnerIsRarelyReported(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const readCount = 60
		nodes := startReadableCluster(t)
		var locateCount atomic.Int32
		nodes[0].handleLocate = func(*fakeNode) { locateCount.Add(1) }
		nodes[0].serveRead = func() *sheafv1.ReadOverlapResponse {
			time.Sleep(40 * time.Millisecond)
			return &sheafv1.ReadOverlapResponse{}
		}
		store := nodes[0].connect(t, client.Config{})
		for range readCount {
			checkReadSucceeds(t, store, &sheafv1.ReadOverlapRequest{})
		}
		// Each report raises the tolerated silence, so a busy machine adds few.
		if count := locateCount.Load(); count == 0 || count >= readCount {
			t.Errorf("%d slow reads caused %d LocateTile calls, expected a few", readCount, count)
		}
	})
}

func TestWatchResumesAtTheNewOwner(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		nodes := startReadableCluster(t)
		var streamCount atomic.Uint64
		nodes[0].serveWatch = func(ctx context.Context, stream *connect.ServerStream[sheafv1.WatchResponse]) error {
			version := streamCount.Add(1)
			err := stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{
				{Overlap: "a", Status: agreed, Version: version, Digest: 7}, {Overlap: "b", Status: agreed, Version: version},
			}})
			<-ctx.Done()
			return err
		}
		var reasons []sheafv1.UnsettledReason
		errResumed := errors.New("received an event of the second stream")
		request := &sheafv1.WatchRequest{Tile: tileName, HeartbeatIntervalMs: 3_600_000, ResumeDigests: map[string]uint64{"b": 3}}
		err := nodes[0].connect(t, withoutTimeouts).Watch(t.Context(), request, func(event *sheafv1.WatchEvent) error {
			switch reasons = append(reasons, event.Reason); {
			case event.Version == 2:
				return errResumed
			case event.Version == 1 && event.Overlap == "b":
				nodes[1].takeOwnership()
			}
			return nil
		})
		const unreachable = sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE
		if expected := []sheafv1.UnsettledReason{0, 0, unreachable, unreachable, 0}; !errors.Is(err, errResumed) || !slices.Equal(reasons, expected) {
			t.Fatalf("error is %v and the reasons are %v, expected %v", err, reasons, expected)
		}
		nodes[0].update(func() {
			first, second := nodes[0].watchRequests[0].ResumeDigests, nodes[0].watchRequests[1].ResumeDigests
			if first["b"] != 3 || len(second) != 1 || second["a"] != 7 || len(request.ResumeDigests) != 1 {
				t.Errorf("the streams resumed from %v and %v, expected b:3 and a:7", first, second)
			}
		})
	})
}

func TestReadsCarryTheLatestSession(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		node := startReadableCluster(t)[0]
		store := node.connect(t, client.Config{})
		checkWriteSucceeds(t, store, 1)
		checkWriteSucceeds(t, store, 2)
		requests := []*sheafv1.ReadOverlapRequest{{AtVersion: 1}, {}, {Session: "given"}, {AllowStale: true}}
		for index, expected := range []string{"00000002", "00000002", "given", ""} {
			checkReadSucceeds(t, store, requests[index])
			node.update(func() {
				if actual := node.readRequests[index].Session; actual != expected {
					t.Errorf("read %d has the session %q, expected %q", index, actual, expected)
				}
			})
		}
		if requests[0].Session != "" {
			t.Error("the client modified the caller's request")
		}
	})
}

func TestStaleReadTurnsToABackup(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		nodes := startReadableCluster(t)
		store := nodes[2].connect(t, withoutTimeouts)
		nodes[0].isFrozen.Store(true)
		nodes[1].isFrozen.Store(true)
		checkReadSucceeds(t, store, &sheafv1.ReadOverlapRequest{AllowStale: true})
		nodes[2].update(func() {
			if actual := nodes[2].lastReadMode; actual != sheafv1.ForwardReplica {
				t.Errorf("%s is %q, expected %q, with which the backup does not wait for the owner again", sheafv1.ForwardHeader, actual, sheafv1.ForwardReplica)
			}
		})
	})
}

func TestClientThatReachesOnlyAGatewayUsesIt(t *testing.T) {
	for _, kind := range []string{"seed", "route", "node"} {
		t.Run(kind, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				nodes := startReadableCluster(t)
				// The gateway is not in the topology, unless it is a backup.
				gateway := nodes[0].startNode(t, "proxy")
				if kind == "node" {
					gateway, nodes = nodes[2], nodes[:2]
				}
				for _, node := range nodes {
					_ = node.server.Close()
				}
				config := client.Config{Seeds: []string{gateway.address}}
				if kind == "route" {
					config = client.Config{Routes: map[string]string{tileName: gateway.address}}
				}
				store := connectInMemory(t, config)
				checkWriteSucceeds(t, store, 1)
				gateway.injectFaults(faultFailBeforeApply, faultDisconnectAfterApply)
				nodes[1].takeOwnership()
				checkWriteSucceeds(t, store, 2)
				checkReadSucceeds(t, store, &sheafv1.ReadOverlapRequest{})
				checkAddress(t, store, gateway.address)
			})
		})
	}
}

// After a power loss, a node answers before it has been elected again.
func TestClientLeavesAGatewayForAnOwnerThatIsElectedAgain(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		nodes := startReadableCluster(t)
		store := nodes[2].connect(t, client.Config{})
		checkWriteSucceeds(t, store, 1)
		_, _ = nodes[0].server.Close(), nodes[1].server.Close()
		checkWriteSucceeds(t, store, 2)
		checkAddress(t, store, nodes[2].address)

		nodes[2].update(func() { nodes[2].owner = &sheafv1.TileOwner{Epoch: nodes[2].owner.Epoch} })
		restarted := nodes[2].startNodeAt(t, "n0", nodes[0].address)
		waitUntil(t, "the client follows the restarted node", func() bool { return store.IsConnected(restarted.address) })
		restarted.takeOwnership()
		waitUntil(t, "the client calls the owner", func() bool {
			address, _ := store.GetAddress(t.Context(), tileName)
			return address == restarted.address
		})
	})
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestWriteFollowsTheSynchronizationOfANewOwnerClosely(t *testing.T) {
	for _, duration := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(duration.String(), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				nodes := startReadableCluster(t)
				store := nodes[2].connect(t, withoutTimeouts)
				checkWriteSucceeds(t, store, 1)
				synchronizedAt := time.Now().Add(duration)
				nodes[1].update(func() {
					nodes[1].chooseFault = func(*sheafv1.WriteRequest) fault {
						if time.Now().Before(synchronizedAt) {
							return faultRefuseStrip
						}
						return faultNone
					}
				})
				nodes[0].isFrozen.Store(true)
				nodes[1].electOnSuspicion()
				if _, err := store.Write(t.Context(), tileName, client.Put("border", "position", "k", client.Integer(2))); err != nil {
					t.Fatal(err)
				}
				if delay := time.Since(synchronizedAt); delay < 0 || delay > 15*time.Millisecond {
					t.Errorf("the write committed %v after a synchronization of %v, expected at most 15 ms", delay, duration)
				}
			})
		})
	}
}
