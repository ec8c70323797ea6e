package server

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// watchWest watches the tile "west" through n, up to its first agreed event.
func (n *testNode) watchWest(t *testing.T, request *sheafv1.WatchRequest) *watchStream {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	t.Cleanup(cancel)
	request.Tile = "west"
	stream, err := n.client.Watch(ctx, request)
	requireNoError(t, err)
	if !stream.Receive() {
		t.Fatalf("the watch ended with %v", stream.Err())
	}
	if !isAgreed(stream.Msg().Events[0]) {
		receiveUntil(t, stream, isAgreed)
	}
	return stream
}

func isAgreed(event *sheafv1.WatchEvent) bool { return event.Status == statusAgreed }

func TestWatchSurvivesChangesOfOwner(t *testing.T) {
	for name, test := range listOwnerFaults() {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				cluster := startFailoverCluster(t)
				entry, fault := test(t, cluster)
				cluster.west.commitWrites(t, newPositionWrite("train", 1))
				stream := entry.watchWest(t, &sheafv1.WatchRequest{})
				elapsedMs := stream.Msg().ElapsedMs
				fault()
				var version uint64
				// receiveUntil fails on a snapshot, so the watch must resume from its digest.
				receiveUntil(t, stream, func(event *sheafv1.WatchEvent) bool {
					version = max(version, event.Version)
					return event.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE
				})
				receiveUntil(t, stream, isAgreed)
				_, err := entry.client.Write(t.Context(), newSequencedRequest(1, newPositionWrite("train", 2)))
				requireNoError(t, err)
				var position int64
				receiveUntil(t, stream, func(event *sheafv1.WatchEvent) bool {
					for _, content := range event.Cells {
						position = content.Value.GetInteger()
					}
					return position == 2 && event.Version > version
				})
				if actual := stream.Msg().ElapsedMs; actual < elapsedMs {
					t.Errorf("elapsed_ms fell from %d to %d", elapsedMs, actual)
				}
			})
		})
	}
}

func TestWatchWithoutOwnerKeepsReportingUnsettled(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		cluster.spare.server.forwarder.OwnerTimeout = forward.MinOwnerTimeout
		stream := cluster.spare.watchWest(t, &sheafv1.WatchRequest{HeartbeatIntervalMs: 50})
		cluster.west.kill(t)
		// The watch must outlast the timeout that ends a new call.
		unreachableCount, endTime := 0, cluster.spare.Now()+2*forward.MinOwnerTimeout
		receiveUntil(t, stream, func(event *sheafv1.WatchEvent) bool {
			if event.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE {
				unreachableCount++
			}
			return unreachableCount >= 5 && cluster.spare.Now() > endTime
		})
		second, err := cluster.spare.client.Watch(t.Context(), &sheafv1.WatchRequest{Tile: "west"})
		requireNoError(t, err)
		checkWatchEnd(t, second, "did not answer")
	})
}

func TestEventThatExpiresAfterItLeftTheOwnerIsUnsettledAndRepeated(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		// No heartbeat and no further clock reading is due during the test.
		stream := cluster.spare.watchWest(t, &sheafv1.WatchRequest{TimeoutMs: 60_000, HeartbeatIntervalMs: 60_000})
		// To the forwarding node, this is as if the next event had waited in transit.
		cluster.spare.serverClockOffset.Add(int64(2 * time.Minute))
		cluster.west.commitWrites(t, newPositionWrite("train", 1))
		receiveUntil(t, stream, func(event *sheafv1.WatchEvent) bool {
			if len(event.Cells) > 0 && event.Reason != sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT {
				t.Errorf("event %v, expected a timeout", event)
			}
			return len(event.Cells) > 0
		})
		receiveUntil(t, stream, isAgreed)
	})
}

func TestClientResumesWatchFromDigest(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		cluster.west.commitWrites(t, newPositionWrite("train", 1))
		digest := cluster.west.watchWest(t, &sheafv1.WatchRequest{}).Msg().Events[0].Digest
		for resumeDigest, expectedCellCount := range map[uint64]int{digest: 0, digest + 1: 1} {
			event := cluster.spare.watchWest(t, &sheafv1.WatchRequest{TimeoutMs: testTimeoutMs, ResumeDigests: map[string]uint64{"west-central": resumeDigest}}).Msg().Events[0]
			if len(event.Cells) != expectedCellCount || event.Snapshot != (expectedCellCount > 0) || event.Digest != digest {
				t.Errorf("resuming from %d gave %v, expected %d cells and the digest %d", resumeDigest, event, expectedCellCount, digest)
			}
		}
	})
}

func TestMultiplexedCallsFollowAHandover(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startFailoverCluster(t)
		watcher := cluster.west.upgradeConnection(t)
		watcher.sendFrame(t, multiplex.KindWatch, 1, &sheafv1.WatchRequest{Tile: "west", TimeoutMs: testTimeoutMs, HeartbeatIntervalMs: 60_000})
		watcher.receiveFrame(t, multiplex.KindResponse, 1, new(sheafv1.WatchResponse))
		epoch := cluster.west.getTileOwner("west").OwnEpoch.Load()
		cluster.west.Submit((*node.Node).BeginLeave)

		var located sheafv1.LocateTileResponse
		locator := cluster.spare.upgradeConnection(t)
		locator.sendFrame(t, multiplex.KindLocateTile, 1, &sheafv1.LocateTileRequest{Tile: "west", SuspectedEpoch: epoch, TimeoutMs: testTimeoutMs})
		locator.receiveFrame(t, multiplex.KindResponse, 1, &located)
		successor := map[string]*testNode{"n1": cluster.central, "n2": cluster.east}[located.Owner.Node]
		if successor == nil || located.Owner.Epoch <= epoch || located.Owner.ClientAddress != successor.local.Self.ClientAddress {
			t.Fatalf("the tile is located at %v, expected a backup with an epoch above %d", located.Owner, epoch)
		}
		for {
			frame, err := watcher.frames.ReadResponse()
			requireNoError(t, err)
			if frame.Kind == multiplex.KindError {
				var failure sheafv1.WriteError
				if requireNoError(t, proto.Unmarshal(frame.Payload, &failure)); !failure.NotOwner {
					t.Errorf("the watch ended with %v, expected not_owner", &failure)
				}
				return
			}
		}
	})
}

func TestOwnerWatchesReportGainedTiles(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startFailoverCluster(t)
		gains := make(chan *sheafv1.TileOwner, 100)
		for _, backup := range []*testNode{cluster.central, cluster.east} {
			stream, err := backup.client.WatchOwners(t.Context(), new(sheafv1.WatchOwnersRequest))
			requireNoError(t, err)
			if !stream.Receive() {
				t.Fatalf("the stream ended with %v", stream.Err())
			}
			go func() {
				for stream.Receive() {
					for _, owner := range stream.Msg().Owners {
						gains <- owner
					}
				}
			}()
		}
		cluster.west.kill(t)
		gained := <-gains
		for gained.Tile != "west" {
			gained = <-gains
		}
		successor := map[string]*testNode{"n1": cluster.central, "n2": cluster.east}[gained.Node]
		routing, err := successor.client.GetTopology(t.Context(), new(sheafv1.GetTopologyRequest))
		requireNoError(t, err)
		if route := routing.Tiles[2]; route.Node != "n0" || route.Epoch < gained.Epoch || route.Owner == "n0" || len(route.Replicas) != 3 {
			t.Errorf("the route is %v, expected the preferred node n0, three replicas and the owner %v", route, gained)
		}

		connection := successor.upgradeConnection(t)
		connection.sendFrame(t, multiplex.KindWatchOwners, 1, new(sheafv1.WatchOwnersRequest))
		var response sheafv1.WatchOwnersResponse
		if connection.receiveFrame(t, multiplex.KindResponse, 1, &response); len(response.Owners) == 0 || response.Owners[0].Node != gained.Node {
			t.Errorf("the first response is %v, expected the tiles of %s", &response, gained.Node)
		}
		streamCount := successor.server.limits.streams.Usage.Load()
		connection.sendFrame(t, multiplex.KindCancelWatch, 1, nil)
		waitUntil(t, "the call has ended", func() bool { return successor.server.limits.streams.Usage.Load() < streamCount })
	})
}

func TestDeclareLostChecksTheMachine(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.west.callJSON(t, "DeclareLost", `{"machine": "m9"}`).checkError(t, connect.CodeNotFound, "m9")
		cluster.west.callJSON(t, "DeclareLost", `{"machine": "m0"}`).checkError(t, connect.CodeFailedPrecondition, "not lost")
		cluster.east.kill(t)
		response, err := cluster.west.client.DeclareLost(t.Context(), &sheafv1.DeclareLostRequest{Machine: "m2"})
		if err != nil || response.TileCount != 3 {
			t.Errorf("response %v and error %v, expected 3 tiles", response, err)
		}
	})
}

func TestOwnerWithoutDatagramsForwardsToItsSuccessor(t *testing.T) {
	for name, startCall := range map[string]func(*testing.T, *testNode) (succeeds func() bool){
		"write": func(t *testing.T, west *testNode) func() bool {
			return func() bool {
				_, err := west.client.Write(t.Context(), newWestRequest(newPositionWrite("train", 2)))
				return err == nil
			}
		},
		"read": func(t *testing.T, west *testNode) func() bool {
			return func() bool {
				response, _ := west.client.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central"})
				return len(response.GetCells()) > 0
			}
		},
		"watch": func(t *testing.T, west *testNode) func() bool {
			stream := west.watchWest(t, &sheafv1.WatchRequest{})
			return func() bool {
				if !stream.Receive() {
					t.Fatalf("the watch ended with %v", stream.Err())
				}
				return countCells(stream.Msg()) > 0
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				cluster := startFailoverCluster(t)
				succeeds := startCall(t, cluster.west)
				cluster.west.isIsolated.Store(true)
				waitUntil(t, "a successor commits", func() bool {
					_, err := cluster.spare.client.Write(t.Context(), newWestRequest(newPositionWrite("train", 1)))
					return err == nil
				})
				waitUntil(t, "the former owner forwards the call", succeeds)
			})
		})
	}
}
