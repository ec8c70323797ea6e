package operations

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

func TestTilesLeaveANodeThatLosesPacketsInBursts(t *testing.T) {
	const period, burstDuration = 330 * time.Millisecond, 100 * time.Millisecond
	r := startRing(t, makeRingFile(1, 4, 4), nil)
	lossy := r.Nodes[0]
	r.Network.Intercept = func(packet *sim.Packet) bool {
		return (packet.From == lossy || packet.To == lossy) && r.Now()%period < burstDuration
	}
	r.RunFor(3 * time.Second)
	r.require(lossy.StateMachine().Health().VerdictCount > 0 && r.countOwned(lossy) == 0, "a verdict, and the tile to have left")
	r.require(!r.PollUntil(20*time.Second, 50*time.Millisecond, func() bool { return r.countOwned(lossy) > 0 }), "no tile to return")
	r.requireNoVerdict(lossy)
}

func TestTilesLeaveANodeWhoseLinkDropsLargeDatagrams(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	lossy := r.Nodes[0]
	r.Network.Intercept = func(packet *sim.Packet) bool {
		return (packet.From == lossy || packet.To == lossy) && len(packet.Payload) > 1000
	}
	startedAt := r.Now()
	for r.Now()-startedAt < 20*time.Second {
		request := &promise.Request{Tile: "t0"}
		for index := range 200 {
			request.Writes = append(request.Writes, &promise.Write{Key: promise.Key{Strip: "t0", Field: "note", Name: getTileName(index)}})
		}
		attempt := r.checker.SubmitWrite(request, nil)
		r.waitUntil("the write to end", func() bool { return attempt.Outcome != promise.OutcomePending })
		r.require(attempt.Outcome == promise.OutcomeAcknowledged || r.Now()-startedAt < 5*time.Second, "an acknowledgement, but the write is %v", attempt.Outcome)
		r.RunFor(500 * time.Millisecond)
	}
	r.requireNoVerdict(lossy)
}

// startLargeWrites submits requests of several datagrams to tile, each at most interval after the outcome of the previous one.
func (r *ring) startLargeWrites(tile string, interval time.Duration, onAcknowledged func()) {
	if r.isStopping {
		return
	}
	request := &promise.Request{Tile: tile}
	for index := range 200 {
		request.Writes = append(request.Writes, &promise.Write{Key: promise.Key{Strip: tile, Field: "note", Name: getTileName(index)}})
	}
	r.checker.SubmitWrite(request, func(attempt *promise.Attempt) {
		if attempt.Outcome == promise.OutcomeAcknowledged {
			onAcknowledged()
		}
		r.Schedule(sim.Latency{Max: interval}.Draw(r.Random), func() { r.startLargeWrites(tile, interval, onAcknowledged) })
	})
}

// requireLargeWritesResume drops the large datagrams between the owner of t0 and its backups, after delay.
func (r *ring) requireLargeWritesResume(interval, delay time.Duration) {
	const timeout = 3500 * time.Millisecond
	var acknowledgedAt time.Duration
	// Small writes would be acknowledged by the backups between the large ones.
	r.intervals["t0"] = time.Hour
	for range 4 {
		r.startLargeWrites("t0", interval, func() { acknowledgedAt = r.Now() })
	}
	r.RunFor(delay)
	owner, replicas, cutAt := r.GetOwner("t0"), r.ListReplicas("t0"), r.Now()
	r.Network.Intercept = func(packet *sim.Packet) bool {
		return len(packet.Payload) > 1000 && (packet.From == owner || packet.To == owner) &&
			slices.Contains(replicas, packet.From) && slices.Contains(replicas, packet.To)
	}
	r.require(r.RunUntil(timeout, func() bool { return acknowledgedAt > cutAt+time.Second }), "a large write to commit within %v", timeout)
}

func TestTileLeavesANodeWhosePathToItsBackupsDropsLargeDatagrams(t *testing.T) {
	startRing(t, makeRingFile(1, 4, 4), nil).requireLargeWritesResume(500*time.Millisecond, time.Second)
}

// The sites are n0 and n3, and n1 and n2. Each tile has two replicas in one site.
func TestTilesOfTwoSitesLeaveThePathThatDropsLargeDatagrams(t *testing.T) {
	for index := range uint64(12) {
		hasRemoteBackups, hasSmallWrites := index%2 == 0, index%4 >= 2
		t.Run(fmt.Sprint(index, " remote backups ", hasRemoteBackups, " small writes ", hasSmallWrites), func(t *testing.T) {
			t.Parallel()
			file := makeRingFile(1, 4, 4)
			for nodeIndex, backups := range [][]string{{"n1", "n2"}, {"n0", "n3"}, {"n0", "n3"}, {"n1", "n2"}} {
				if hasRemoteBackups {
					file.Nodes[nodeIndex].Backups = backups
				}
			}
			r := startRing(t, file, func(options *sim.Options) {
				options.Seed, options.Configure = options.Seed+index, func(*node.Config) {}
			})
			acknowledgedAt := map[string]time.Duration{}
			for _, tile := range file.Tiles {
				if !hasSmallWrites {
					r.intervals[tile.Name] = time.Hour
				}
				// The owners' checks coincide only in some runs.
				r.Schedule(sim.Latency{Max: time.Duration(index/4) * time.Second}.Draw(r.Random), func() {
					r.startLargeWrites(tile.Name, 300*time.Millisecond, func() { acknowledgedAt[tile.Name] = r.Now() })
				})
			}
			isInFirstSite := func(n *sim.Node) bool { return n == r.Nodes[0] || n == r.Nodes[3] }
			r.Network.Intercept = func(packet *sim.Packet) bool {
				return len(packet.Payload) > 1000 && isInFirstSite(packet.From) != isInFirstSite(packet.To)
			}
			r.RunFor(9 * time.Second)
			for range 15 {
				r.RunFor(time.Second)
				for _, tile := range file.Tiles {
					r.require(r.Now()-acknowledgedAt[tile.Name] < time.Second, "a large write to %s to commit each second, but the last did at %v", tile.Name, acknowledgedAt[tile.Name])
				}
			}
			r.Network.Intercept, r.isStopping = nil, true
			r.waitUntil("the tiles to return", func() bool {
				return !slices.ContainsFunc(file.Tiles, func(tile topology.TileSpec) bool { return r.GetOwner(tile.Name) != r.ListReplicas(tile.Name)[0] })
			})
		})
	}
}

func TestConcurrentLargeWritesDoNotDelayTheHandoverForDroppedDatagrams(t *testing.T) {
	for index := range 16 {
		interval := time.Duration(30+17*index) * time.Millisecond
		t.Run(interval.String(), func(t *testing.T) {
			startRing(t, makeRingFile(1, 3, 3), nil).requireLargeWritesResume(interval, 3*interval)
		})
	}
}

// The backups answer probes but receive no append, as when each append is merged into a large datagram.
func TestAbortForSilentBackupsStartsACheckOfLargeDatagrams(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	lossy := r.Nodes[0]
	isAppend := func(part *sim.Packet) bool { return part.MessageType() == wire.TypeAppend }
	r.Network.Intercept = func(packet *sim.Packet) bool {
		return packet.From == lossy && (len(packet.Payload) > 1000 || slices.ContainsFunc(packet.Split(), isAppend))
	}
	r.RunFor(3500 * time.Millisecond)
	r.require(lossy.StateMachine().Health().VerdictCount > 0, "a verdict")
}

// requireNoCheckForDelayedQueries copies the first query that tests the links from each of processCount processes of
// one node, and delivers the copies after the partners have ended their own checks. Unless isOvertaken, the original
// is dropped and the process sends no later query.
func (r *ring) requireNoCheckForDelayedQueries(processCount int, isOvertaken bool) {
	r.t.Helper()
	lossy, lastQueryAt := r.Nodes[0], time.Duration(0)
	var first *sim.Packet
	var copies []*sim.Packet
	r.Network.Intercept = func(packet *sim.Packet) bool {
		for _, part := range packet.Split() {
			if query, isQuery := part.DecodeMessage().(*wire.HealthQuery); isQuery {
				if lastQueryAt = r.Now(); first == nil && query.TestsLinks && part.From == lossy && part.To == r.Nodes[1] {
					first = part
					return !isOvertaken
				}
			}
		}
		return false
	}
	for range processCount {
		lossy.Start()
		first, lossy.LossProbability = nil, 0.3
		r.waitUntil("a query that tests the links", func() bool { return first != nil })
		copies, lossy.LossProbability = append(copies, first), 0
		if isOvertaken {
			r.RunFor(100 * time.Millisecond)
		}
		lossy.Crash()
	}
	if !isOvertaken {
		r.RunFor(300 * time.Millisecond)
	}
	r.waitUntil("all checks to end", func() bool { return r.Now()-lastQueryAt > 100*time.Millisecond })
	deliveredAt := r.Now()
	for _, packet := range copies {
		r.Network.Deliver(packet)
	}
	r.RunFor(50 * time.Millisecond)
	r.require(lastQueryAt < deliveredAt, "no further check")
}

func TestOvertakenQueryStartsNoCheck(t *testing.T) {
	r := startRing(t, makeRingFile(1, 4, 4), nil)
	r.requireNoCheckForDelayedQueries(1, true)
}

func TestDelayedLastQueryStartsNoCheck(t *testing.T) {
	r := startRing(t, makeRingFile(1, 4, 4), nil)
	r.requireNoCheckForDelayedQueries(1, false)
}

// The network delivers copies of the queries of two ended processes of one node in turn.
func TestQueriesOfEarlierProcessesStartNoCheck(t *testing.T) {
	r := startRing(t, makeRingFile(1, 4, 4), nil)
	r.requireNoCheckForDelayedQueries(2, true)
}

// n0 is preferred and lacks only one record, so it is the best candidate. It has had no abort, and so has no verdict.
func TestCandidateThatCannotFetchYields(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	preferred := r.Nodes[0]
	r.intervals["t0"], r.intervals["t1"], r.intervals["t2"] = time.Hour, time.Hour, time.Hour
	r.Network.Isolate(preferred)
	r.waitUntil("a failover", func() bool { return r.GetOwner("t0") != preferred })
	r.Network.Heal()
	r.RunFor(time.Second)
	r.Network.Intercept = func(packet *sim.Packet) bool { return packet.To == preferred && len(packet.Payload) > 1000 }
	r.startLargeWrites("t0", time.Second, func() { r.isStopping = true })
	r.waitUntil("a large write to commit", func() bool { return r.isStopping })
	owner := r.GetOwner("t0")
	owner.Crash()
	owner.Start()
	r.require(r.PollUntil(5*time.Second, 10*time.Millisecond, func() bool { return r.GetOwner("t0").GetOwnerEpoch("t0") != 0 }), "an owner within 5 s")
}
