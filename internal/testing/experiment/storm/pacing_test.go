package storm

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/citysim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// startOutage returns a hub that has been written for duration while its second backup was down.
func startOutage(t *testing.T, duration time.Duration) (s *star, backup *sim.Node) {
	s = startStar(t, 1, nil)
	backup = s.GetNode("backup1")
	// A backup that held nothing would lose nothing in a wipe.
	s.writeKeys(s.hub, s.leaves[0], generate.FieldPosition, 50, s.drawPosition)
	s.RunFor(2 * time.Second)
	backup.Crash()
	for range duration / (100 * time.Millisecond) {
		s.writeKeys(s.hub, s.leaves[0], generate.FieldPosition, 50, s.drawPosition)
		s.RunFor(100 * time.Millisecond)
	}
	return s, backup
}

// requireRedundancyBetween requires that the hub first reports redundancy between earliest and latest.
func (s *star) requireRedundancyBetween(earliest, latest time.Duration) {
	s.t.Helper()
	startedAt := s.Now()
	isRedundant := waitForRedundancy(s.Cluster, s.hub.Node, latest, citysim.ReadTimeout)
	if elapsed := s.Now() - startedAt; !isRedundant || elapsed < earliest {
		s.t.Errorf("redundancy is %t after %v, expected it from %v to %v; simulator error: %v", isRedundant, elapsed, earliest, latest, s.Err())
	}
}

func TestCatchUpTakesAsLongAsTheOutage(t *testing.T) {
	s, backup := startOutage(t, 10*time.Second)
	backup.Start()
	s.requireRedundancyBetween(8*time.Second, 12*time.Second)
}

func TestWipedBackupIsNotPaced(t *testing.T) {
	s, backup := startOutage(t, 10*time.Second)
	backup.Machine.Wipe()
	backup.Start()
	s.requireRedundancyBetween(0, 2*time.Second)
}

func TestPacingEndsWhenCommitsNeedTheBackup(t *testing.T) {
	// The outage is too short for an exclusion, after which only the other backup could commit.
	s, backup := startOutage(t, 4*time.Second)
	backup.Start()
	s.RunFor(time.Second)
	s.GetNode("backup0").Crash()
	s.writeKeys(s.hub, s.leaves[0], generate.FieldPosition, 1, s.drawPosition)
	if s.RunFor(1100 * time.Millisecond); s.Err() != nil || !s.hub.Node.IsReady() {
		t.Errorf("the hub's state is %d, expected it to commit and stay ready; simulator error: %v", s.hub.Node.State(), s.Err())
	}
}

// While the gossip class is queued, writes push the lag beyond its limit. That excess leaves in the commit class.
func TestExcessOverTheLagLimitLeavesInNoBurst(t *testing.T) {
	t.Parallel()
	const gossipDelay, interval, maxIntervalBytes = 400 * time.Millisecond, 50 * time.Millisecond, 5000
	s, backup := startOutage(t, 4*time.Second)
	// With few keys, a log rewrite would trim the excess.
	s.writeKeys(s.hub, s.leaves[0], generate.FieldPosition, 5000, s.drawPosition)
	s.RunFor(time.Second)
	s.repeatAction(interval, func() { s.writeKeys(s.hub, s.leaves[0], generate.FieldPosition, 50, s.drawPosition) })
	var intervalBytes, peakBytes, totalBytes int
	s.Network.Intercept = func(packet *sim.Packet) (isTaken bool) {
		if packet.From != s.hub.Node || packet.To != backup {
			return false
		}
		if packet.Class == wire.ClassCommit {
			intervalBytes += len(packet.Payload)
		}
		if isTaken = packet.Class == wire.ClassGossip; isTaken {
			s.Schedule(gossipDelay, func() { s.Network.Deliver(packet) })
		}
		return isTaken
	}
	backup.Start()
	for range 6 * time.Second / interval {
		intervalBytes = 0
		s.RunFor(interval)
		peakBytes, totalBytes = max(peakBytes, intervalBytes), totalBytes+intervalBytes
	}
	if minTotalBytes := 4 * maxIntervalBytes; peakBytes > maxIntervalBytes || totalBytes < minTotalBytes {
		t.Errorf("the commit class carried %d bytes, and up to %d in %v; expected at least %d, and up to %d", totalBytes, peakBytes, interval, minTotalBytes, maxIntervalBytes)
	}
	s.Network.Intercept = nil
	s.requireRedundancyBetween(0, 10*time.Second)
}

// With a distant backup, the excess over the lag limit takes more than a second between two budgeted appends.
// The congestion window must grow nevertheless.
func TestDistantCatchUpEndsAfterReachingTheLagLimit(t *testing.T) {
	const outage, timeout = 5 * time.Second, 40 * time.Second
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			s := startStar(t, 1, func(config *node.Config) { config.FailureTimeout, config.DisableBalancing = 3*time.Second, true })
			backup := s.GetNode("backup1")
			// With few keys, a log rewrite would trim the lag.
			s.writeKeys(s.hub, s.leaves[0], generate.FieldPosition, 5000, s.drawPosition)
			s.RunFor(time.Second)
			s.Network.Intercept = func(packet *sim.Packet) (isTaken bool) {
				if isTaken = packet.From == backup || packet.To == backup; isTaken {
					s.Schedule(roundTrip/2, func() { s.Network.Deliver(packet) })
				}
				return isTaken
			}
			s.repeatAction(100*time.Millisecond, func() { s.writeKeys(s.hub, s.leaves[0], generate.FieldPosition, 50, s.drawPosition) })
			// The smoothed round trip is still below roundTrip when the outage begins.
			s.RunFor(2 * time.Second)
			s.Network.Isolate(backup)
			s.RunFor(outage)
			s.Network.Heal()
			if !waitForRedundancy(s.Cluster, s.hub.Node, timeout, time.Second) {
				t.Errorf("no redundancy within %v after an outage of %v; simulator error: %v", timeout, outage, s.Err())
			}
		})
	}
}

// K530. The link has room, but the congestion window permits only 1 ms of it in each turn.
func TestDistantCatchUpOfABusyLogEndsWithinAMinute(t *testing.T) {
	t.Parallel()
	if isRedundant, err := (SlowLinkScenario{RoundTrip: 100 * time.Millisecond, BytesPerSecond: 10_000_000}).Simulate(time.Minute); !isRedundant || err != nil {
		t.Errorf("redundancy is %t after a minute, expected true; simulator error: %v", isRedundant, err)
	}
}
