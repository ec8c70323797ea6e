package server

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

var allTiles = []string{"central", "west", "east"}

// console follows a district, and keeps a copy of each overlap and strip.
type console struct {
	mutex sync.Mutex
	// cells is by subject and key. last holds the last event of each subject.
	cells map[string]map[string]*sheafv1.Cell
	last  map[string]*sheafv1.WatchEvent
	// deliveryCounts is by key and version, and unsettledCounts by subject.
	deliveryCounts, unsettledCounts map[string]int
	// onEvent, unless nil, runs after each event, with the mutex.
	onEvent func(*sheafv1.WatchEvent)
	err     error
}

func startConsole(t *testing.T, service sheafv1connect.SheafServiceClient, request *sheafv1.WatchRequest) *console {
	c := &console{cells: map[string]map[string]*sheafv1.Cell{}, last: map[string]*sheafv1.WatchEvent{}}
	c.deliveryCounts, c.unsettledCounts = map[string]int{}, map[string]int{}
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	stream, err := service.Watch(ctx, request)
	requireNoError(t, err)
	go func() {
		for stream.Receive() {
			c.use(func() {
				for _, event := range stream.Msg().Events {
					c.applyEvent(event)
				}
			})
		}
		c.use(func() { c.err = stream.Err() })
	}()
	return c
}

func (c *console) use(function func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	function()
}

func (c *console) applyEvent(event *sheafv1.WatchEvent) {
	subject := event.Overlap + event.Strip
	if subject == "" {
		subject = event.Tile
	}
	if event.Snapshot || c.cells[subject] == nil {
		c.cells[subject] = map[string]*sheafv1.Cell{}
	}
	for _, content := range event.Cells {
		c.cells[subject][content.Key] = content
		c.deliveryCounts[fmt.Sprint(content.Key, content.Version)]++
	}
	if c.last[subject] = event; !isAgreed(event) {
		c.unsettledCounts[subject]++
	}
	if c.onEvent != nil {
		c.onEvent(event)
	}
}

func (c *console) waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	waitUntil(t, description, func() (isMet bool) {
		c.use(func() {
			if isMet = condition(); !isMet && c.err != nil {
				t.Fatalf("the watch ended with %v before %s", c.err, description)
			}
		})
		return isMet
	})
}

// waitUntilAgreed also requires that the console has no other subject.
func (c *console) waitUntilAgreed(t *testing.T, subjects ...string) {
	t.Helper()
	c.waitUntil(t, fmt.Sprint(subjects, " are agreed"), func() bool {
		return !slices.ContainsFunc(subjects, func(subject string) bool { return c.last[subject].GetStatus() != statusAgreed })
	})
	c.use(func() {
		if actual := slices.Sorted(maps.Keys(c.last)); !slices.Equal(actual, slices.Sorted(slices.Values(subjects))) {
			t.Fatalf("the subjects are %q, expected %q", actual, subjects)
		}
	})
}

func (n *testNode) writeOffset(t *testing.T, tile, strip, key string, offset int64) {
	t.Helper()
	write := &sheafv1.Write{Strip: strip, Field: "signal-offset", Key: key, Value: &sheafv1.Value{Kind: &sheafv1.Value_Integer{Integer: offset}}}
	request := &sheafv1.WriteRequest{Tile: tile, Writes: []*sheafv1.Write{write}, ProducerId: rand.Text(), Sequence: new(uint64(1))}
	_, err := n.client.Write(t.Context(), request)
	requireNoError(t, err)
}

func TestDistrictDeliversEachChangeOnce(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
			cluster := startCluster(t)
			service := sheafv1connect.NewSheafServiceClient(cluster.east.grpcClient, cluster.east.url, protocol)
			c := startConsole(t, service, &sheafv1.WatchRequest{Tiles: allTiles})
			c.waitUntilAgreed(t, "west-central", "central-east", "line-a", "west-depot")
			c.use(func() { clear(c.unsettledCounts) })
			const roundCount = 40
			for round := range int64(roundCount) {
				for _, target := range [][2]string{{"west", "line-a"}, {"east", "line-a"}, {"central", "west-tunnel"}, {"west", "west-depot"}} {
					cluster.west.writeOffset(t, target[0], target[1], fmt.Sprint(target, round), 20_000+round)
				}
				time.Sleep(20 * time.Millisecond)
			}
			c.waitUntil(t, "every write has arrived", func() bool { return len(c.deliveryCounts) == 4*roundCount })
			time.Sleep(time.Second)
			c.use(func() {
				if counts := slices.Collect(maps.Values(c.deliveryCounts)); slices.Max(counts) != 1 || len(c.unsettledCounts) > 0 {
					t.Errorf("the deliveries are %v and the unsettled events %v, expected one of each write and none", counts, c.unsettledCounts)
				}
				line, depot := c.last["line-a"], c.last["west-depot"]
				if line.Tile != "central" || line.SourceOverlap == "" || line.Version == 0 || depot.Tile != "west" || depot.SourceOverlap != "" {
					t.Errorf("the last events are {%v} and {%v}", line, depot)
				}
				// central is first in the request. Its map adds 15,000 towards west, and it has none towards east.
				for key, expected := range map[string]int64{"[west line-a] 0": 5_000, "[east line-a] 0": 20_000} {
					if actual := c.cells["line-a"][key]; actual.GetValue().GetInteger() != expected || actual.OverlapValue != nil {
						t.Errorf("the cell is {%v}, expected %d and no overlap value", actual, expected)
					}
				}
			})
		}
	})
}

func TestDistrictIsFilteredByStrip(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		west.writeOffset(t, "west", "west-tunnel", "tunnel", 1)
		for _, test := range []struct {
			request  *sheafv1.WatchRequest
			subjects []string
		}{
			{&sheafv1.WatchRequest{Tiles: allTiles, Strips: []string{"line-a"}}, []string{"west-central", "central-east", "line-a"}},
			{&sheafv1.WatchRequest{Tiles: allTiles, Strips: []string{"east-bridge", "west-depot"}}, []string{"central-east", "west-depot"}},
			{&sheafv1.WatchRequest{Tile: "west", Strips: []string{"west-depot"}}, []string{"west-depot"}},
			{&sheafv1.WatchRequest{Tiles: []string{"east", "east"}}, []string{"central-east", "line-a"}},
		} {
			c := startConsole(t, west.client, test.request)
			west.writeOffset(t, "west", "west-tunnel", "tunnel", 2)
			time.Sleep(time.Second)
			c.waitUntilAgreed(t, test.subjects...)
			c.use(func() {
				if len(c.deliveryCounts) > 0 {
					t.Errorf("{%v} delivered %v, expected no cell", test.request, c.deliveryCounts)
				}
			})
		}
	})
}

func TestInvalidDistrictIsRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		for expected, request := range map[string]*sheafv1.WatchRequest{
			"invalid_argument: expected exactly one of tile and tiles": {Tile: "west", Tiles: allTiles},
			"invalid_argument: expected exactly one of tile and":       {Strips: []string{"line-a"}},
			"invalid_argument: overlaps cannot be combined":            {Tiles: allTiles, Overlaps: []string{"west-central"}},
			"invalid_argument: resumeDigests cannot be combined":       {Tiles: allTiles, ResumeDigests: map[string]uint64{"west-central": 1}},
			"invalid_argument: tiles has 2001 elements":                {Tiles: make([]string, 2001)},
			"invalid_argument: heartbeatIntervalMs":                    {Tiles: allTiles, HeartbeatIntervalMs: 1},
			`not_found: unknown tile "north"`:                          {Tiles: []string{"west", "north"}},
			`not_found: none of the tiles has the strip "west-depot"`:  {Tiles: []string{"east"}, Strips: []string{"line-a", "west-depot"}},
		} {
			c := startConsole(t, west.client, request)
			c.waitUntil(t, "the watch has ended", func() bool { return c.err != nil })
			if !strings.HasPrefix(c.err.Error(), expected) {
				t.Errorf("the error is %q, expected %q", c.err, expected)
			}
		}
		west.waitUntilIdle(t)
	})
}

func TestDistrictResumesWithoutSnapshots(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster, subjects := startCluster(t), []string{"west-central", "central-east", "line-a", "west-depot"}
		for _, strip := range []string{"line-a", "west-tunnel", "west-depot"} {
			cluster.west.writeOffset(t, "west", strip, strip, 1)
		}
		first, request := startConsole(t, cluster.west.client, &sheafv1.WatchRequest{Tiles: allTiles}), &sheafv1.WatchRequest{Tiles: allTiles}
		first.waitUntilAgreed(t, subjects...)
		first.use(func() {
			for _, event := range first.last {
				point := &sheafv1.ResumePoint{Tile: event.Tile, Overlap: event.Overlap, Strip: event.Strip, Digest: event.Digest}
				request.ResumePoints = append(request.ResumePoints, point)
			}
		})
		second := startConsole(t, cluster.east.client, request)
		second.waitUntilAgreed(t, subjects...)
		second.use(func() {
			if len(second.deliveryCounts) > 0 {
				t.Errorf("the resumed watch delivered %v, expected no cell", second.deliveryCounts)
			}
		})
	})
}

// The failure of any node may take the source of the line with it.
func TestDistrictOutlastsTheFailureOfEachOwner(t *testing.T) {
	for _, victim := range allTiles {
		for name, fail := range map[string]func(*testNode, *testing.T){
			"killed": (*testNode).kill, "frozen": (*testNode).freeze, "isolated": func(n *testNode, _ *testing.T) { n.isIsolated.Store(true) },
		} {
			t.Run(victim+" "+name, func(t *testing.T) {
				memnet.RunOnFakeClock(t, func(t *testing.T) {
					cluster, subjects := startFailoverCluster(t), []string{"west-central", "central-east", "line-a", "west-depot"}
					c := startConsole(t, cluster.spare.client, &sheafv1.WatchRequest{Tiles: allTiles})
					c.waitUntilAgreed(t, subjects...)
					c.use(func() { clear(c.unsettledCounts) })
					fail(map[string]*testNode{"west": cluster.west, "central": cluster.central, "east": cluster.east}[victim], t)
					time.Sleep(2 * time.Second)
					c.waitUntilAgreed(t, subjects...)
					c.use(func() {
						if unaffected := map[string]string{"west": "central-east", "east": "west-central", "central": "west-depot"}[victim]; c.unsettledCounts[unaffected] > 0 {
							t.Errorf("the unsettled events are %v, expected none of %s", c.unsettledCounts, unaffected)
						}
					})
					for _, tile := range allTiles {
						cluster.spare.writeOffset(t, tile, "line-a", tile, 1)
					}
					cluster.spare.writeOffset(t, "west", "west-depot", "depot", 1)
					c.waitUntil(t, "the writes have arrived", func() bool { return len(c.cells["line-a"]) == 3 && len(c.cells["west-depot"]) == 1 })
					c.waitUntilAgreed(t, subjects...)
				})
			})
		}
	}
}

func TestPrivateStripOfACutOffOwnerIsUnsettled(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startFailoverCluster(t)
		c := startConsole(t, cluster.west.client, &sheafv1.WatchRequest{Tile: "west", Strips: []string{"west-depot"}})
		c.waitUntilAgreed(t, "west-depot")
		for _, n := range []*testNode{cluster.central, cluster.east, cluster.spare} {
			n.kill(t)
		}
		time.Sleep(500 * time.Millisecond)
		c.use(func() {
			if last := c.last["west-depot"]; isAgreed(last) {
				t.Errorf("the last event is {%v}, expected it to be unsettled", last)
			}
		})
	})
}

func TestTileThatHasNeverAnsweredIsReported(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startFailoverCluster(t)
		for _, n := range []*testNode{cluster.west, cluster.central, cluster.east} {
			n.kill(t)
		}
		c := startConsole(t, cluster.spare.client, &sheafv1.WatchRequest{Tiles: []string{"west"}})
		c.waitUntil(t, "west is reported twice", func() bool { return c.unsettledCounts["west"] >= 2 })
	})
}

func TestLargeStripsOfADistrictArriveInParts(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		const keyCount = 70
		for _, strip := range []string{"line-a", "west-depot"} {
			for index := range keyCount {
				write := newNoteWrite(fmt.Sprint(index), strings.Repeat("t", 64<<10))
				write.Strip = strip
				cluster.west.commitWrites(t, write)
			}
		}
		for _, entry := range []*testNode{cluster.west, cluster.east} {
			c := startConsole(t, entry.client, &sheafv1.WatchRequest{Tiles: allTiles})
			c.use(func() {
				c.onEvent = func(event *sheafv1.WatchEvent) {
					if isAgreed(event) && event.Overlap != "" && len(c.cells["line-a"]) < keyCount {
						t.Errorf("%s is agreed while the line has %d cells, expected %d", event.Overlap, len(c.cells["line-a"]), keyCount)
					}
				}
			})
			c.waitUntilAgreed(t, "west-central", "central-east", "line-a", "west-depot")
			c.waitUntil(t, "the depot is complete", func() bool { return len(c.cells["west-depot"]) == keyCount })
		}
	})
}

// K196
func TestStalledWatchersDoNotDelayAnotherOverlap(t *testing.T) {
	for name, noteBytes := range map[string]int{"small": 1, "large": 60 << 10} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
				cluster.west.commitIncompressibleNotes(t, 40)
				note := newNoteWrite("note", strings.Repeat("t", noteBytes))
				note.Strip = "east-bridge"
				_, err := cluster.central.client.Write(t.Context(), &sheafv1.WriteRequest{Tile: "central", Writes: []*sheafv1.Write{note}})
				requireNoError(t, err)
				for _, entry := range []*testNode{cluster.central, cluster.spare} {
					for range 120 {
						connection := entry.dialRawConnection(t)
						requireNoError(t, connection.startCall("POST", sheafv1connect.SheafServiceWatchProcedure, "Content-Type", "application/grpc"))
						connection.sendMessage(t, &sheafv1.WatchRequest{Tile: "central", Overlaps: []string{"west-central"}}, true)
					}
					time.Sleep(300 * time.Millisecond)
					startTime := time.Now()
					c := startConsole(t, entry.client, &sheafv1.WatchRequest{Tile: "central", Overlaps: []string{"central-east"}})
					c.waitUntilAgreed(t, "central-east")
					if delay := time.Since(startTime); delay > 100*time.Millisecond {
						t.Errorf("the watch at %s was agreed after %v, expected at most 100ms", entry.local.Self.Name, delay)
					}
				}
			})
		})
	}
}
