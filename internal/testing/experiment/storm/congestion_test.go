package storm

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// slowLinkBytesPerSecond takes 6 ms for a full datagram.
const slowLinkBytesPerSecond = 200_000

// startPartition returns a star whose hub has a backlog of keyCount keys for each leaf, after an outage.
func startPartition(t *testing.T, leafCount, keyCount int, configure func(*node.Config)) *star {
	s := startStar(t, leafCount, configure)
	s.RunFor(time.Second)
	s.isolateHub()
	for _, leaf := range s.leaves {
		s.writeKeys(s.hub, leaf, generate.FieldPosition, keyCount, s.drawPosition)
	}
	s.RunFor(3 * time.Second)
	return s
}

func (s *star) capLinks() {
	s.Network.BytesPerSecond, s.Network.MaxQueueDelay = slowLinkBytesPerSecond, maxQueueDelay
}

// repeatAction runs action now and after every interval.
func (s *star) repeatAction(interval time.Duration, action func()) {
	action()
	s.Schedule(interval, func() { s.repeatAction(interval, action) })
}

// startTimedWrites writes one key on the hub 50 times a second, and records the acknowledgements.
func (s *star) startTimedWrites(latencies *bench.Histogram) {
	s.repeatAction(20*time.Millisecond, func() {
		sentAt := s.Now()
		write := bench.Write{Strip: s.leaves[0].Tile.Name, Field: s.hub.Node.Local.FieldsByName[generate.FieldPosition], Key: "timed", Value: s.drawPosition()}
		s.hub.SendWrites([]bench.Write{write}, func(node.WriteResults, error) { latencies.Record(s.Now() - sentAt) })
	})
}

// measureRepair heals the partition, and returns the time until the hub's backlog is at most cellCount.
func (s *star) measureRepair(cellCount uint64) time.Duration {
	s.t.Helper()
	const timeout = 30 * time.Second
	healedAt := s.Now()
	s.Network.Heal()
	if !s.PollUntil(timeout, 20*time.Millisecond, func() bool { return s.hub.Node.StateMachine().Summarize().BacklogCellCount <= cellCount }) {
		s.t.Fatalf("the backlog exceeds %d cells after %v; simulator error: %v", cellCount, timeout, s.Err())
	}
	s.t.Logf("the repair took %v", s.Now()-healedAt)
	return s.Now() - healedAt
}

func TestRepairLeavesASlowLinkToCommits(t *testing.T) {
	t.Parallel()
	measureP99 := func(policy gossip.Policy) float64 {
		// One repair has about 65 writes, too few for a p99. Each trial heals at another phase of the nodes' timers.
		var latencies bench.Histogram
		for trial := range 8 {
			s := startPartition(t, 40, 200, func(config *node.Config) { config.GossipPolicy = policy })
			s.RunFor(time.Duration(trial) * 37 * time.Millisecond)
			s.capLinks()
			s.startTimedWrites(&latencies)
			if elapsed := s.measureRepair(1); policy == gossip.PolicyResidual && elapsed > 5*time.Second {
				t.Errorf("the repair took %v, expected at most 5s", elapsed)
			}
		}
		milliseconds, _ := latencies.SummarizeFinite(99)
		t.Logf("policy %s: the p99 acknowledgement is %v ms", policy, milliseconds)
		return float64(milliseconds)
	}
	if !(measureP99(gossip.PolicyResidual) <= 50) || measureP99(gossip.PolicyUnbudgeted) < 150 {
		t.Error("expected a p99 of at most 50 ms with the congestion window, and at least 150 ms without")
	}
}

func TestWipedBackupLeavesASlowLinkToCommits(t *testing.T) {
	t.Parallel()
	s, backup := startOutage(t, 10*time.Second)
	s.capLinks()
	backup.Machine.Wipe()
	backup.Start()
	var latencies bench.Histogram
	s.startTimedWrites(&latencies)
	s.requireRedundancyBetween(0, 10*time.Second)
	if milliseconds, _ := latencies.SummarizeFinite(99); !(milliseconds <= 50) {
		t.Errorf("the p99 acknowledgement is %v ms, expected at most 50", milliseconds)
	}
}

func TestRepairIsFastWithoutCongestion(t *testing.T) {
	for _, testCase := range []struct {
		name        string
		degrade     func(*star)
		maxDuration time.Duration
	}{
		{"healthy", func(*star) {}, 1500 * time.Millisecond},
		{"loss", func(s *star) { s.Network.LossProbability = 0.02 }, 2 * time.Second},
		{"pause", func(s *star) {
			s.Schedule(520*time.Millisecond, s.leaves[0].Node.Pause)
			s.Schedule(1020*time.Millisecond, s.leaves[0].Node.Resume)
		}, 2 * time.Second},
		{"busy CPU", func(s *star) { s.Options.BatchLatency.Max = 8 * time.Millisecond }, 3 * time.Second},
		{"longer route", func(s *star) { s.Network.Latency = sim.Latency{Min: 20 * time.Millisecond, Max: 22 * time.Millisecond} }, 6 * time.Second},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			s := startPartition(t, 4, 25_000, nil)
			testCase.degrade(s)
			if actual := s.measureRepair(0); actual > testCase.maxDuration {
				t.Errorf("the repair of 100,000 keys took %v, expected at most %v", actual, testCase.maxDuration)
			}
		})
	}
}

func TestBusyOverlapEndsItsRepairAtTheSmallestWindow(t *testing.T) {
	t.Parallel()
	s := startPartition(t, 1, 200, nil)
	// Without a pong every flight counts as delayed. Only the first pong of the heal is delivered.
	s.repeatAction(5*time.Millisecond, func() { s.writeKeys(s.hub, s.leaves[0], generate.FieldPosition, 200, s.drawPosition) })
	probeCount := 0
	s.Network.Intercept = func(packet *sim.Packet) bool {
		isPong := packet.To == s.hub.Node && packet.MessageType() == wire.TypePong && !s.Network.IsBlocked(packet.From, packet.To)
		if isPong {
			probeCount++
		}
		return isPong && probeCount > 1
	}
	s.Network.Heal()
	// The repair begins with that pong, whose time depends on the phase of the pings.
	s.PollUntil(time.Second, time.Millisecond, func() bool { return probeCount > 0 })
	s.RunFor(2 * time.Second)
	before := probeCount
	if s.RunFor(2 * time.Second); before < 2 || before > 10 || probeCount != before || s.Err() != nil {
		t.Errorf("%d pongs in 2 s and %d in 4 s, expected 2 to 10 and then no more; simulator error: %v", before, probeCount, s.Err())
	}
}

// startProbeCount keeps the overlap of the first leaf busy, and counts the probes of the congestion window.
func (s *star) startProbeCount(probeCount *int) {
	s.repeatAction(10*time.Millisecond, func() { s.writeKeys(s.hub, s.leaves[0], generate.FieldPosition, 20, s.drawPosition) })
	s.Network.Intercept = func(packet *sim.Packet) bool {
		for _, part := range packet.Split() {
			if part.MessageType() == wire.TypePing && part.Class != wire.ClassCommit {
				*probeCount++
			}
		}
		return false
	}
}

// A failover ends the outage in less than a second, so the backlog does not wait for the congestion window.
func TestFailoverBeginsNoRepair(t *testing.T) {
	t.Parallel()
	s := startStar(t, 1, nil)
	leaf, probeCount := s.leaves[0], 0
	s.startProbeCount(&probeCount)
	s.RunFor(time.Second)
	paused := leaf.Node
	paused.Pause()
	s.RunFor(500 * time.Millisecond)
	isDrained := s.RunUntil(100*time.Millisecond, func() bool { return s.hub.Node.StateMachine().Summarize().BacklogCellCount == 0 })
	if owner := s.GetOwner(leaf.Tile.Name); !isDrained || owner == paused {
		t.Errorf("the owner is %s and isDrained is %t, expected a backup and an empty backlog within 600ms", owner, isDrained)
	}
	s.RunFor(1500 * time.Millisecond)
	paused.Resume()
	if s.RunFor(5 * time.Second); probeCount > 0 || s.GetOwner(leaf.Tile.Name) != paused || s.Err() != nil {
		t.Errorf("%d probes and the owner %s, expected none and %s; simulator error: %v", probeCount, s.GetOwner(leaf.Tile.Name), paused, s.Err())
	}
}

func TestPauseBeginsNoRepair(t *testing.T) {
	t.Parallel()
	// The leaf keeps its tile through both pauses.
	s := startStar(t, 1, func(config *node.Config) { config.FailureTimeout = 5 * time.Second })
	leaf, probeCount := s.leaves[0], 0
	s.startProbeCount(&probeCount)
	for _, pause := range []time.Duration{500 * time.Millisecond, 2 * time.Second} {
		s.RunFor(time.Second)
		leaf.Node.Pause()
		s.RunFor(pause)
		leaf.Node.Resume()
		if s.RunFor(time.Second); (probeCount > 0) != (pause > time.Second) {
			t.Errorf("%d probes after a pause of %v, expected some only after more than 1s", probeCount, pause)
		}
	}
}

func TestUnbudgetedNeighbourGrantsUnlimitedCredit(t *testing.T) {
	t.Parallel()
	s := startPartition(t, 1, 25_000, func(config *node.Config) {
		if config.Topology.Self.Name != "hub" {
			config.GossipPolicy = gossip.PolicyUnbudgeted
		}
	})
	if actual := s.measureRepair(0); actual > time.Second {
		t.Errorf("the repair took %v, expected at most 1s", actual)
	}
}
