package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// runUntilFailover reports the owner to its backups, as a waiting client does, and returns when one of them owns the tile.
func (s replicaSet) runUntilFailover(maxDuration time.Duration) (duration time.Duration, hasFailedOver bool) {
	const step = 10 * time.Millisecond
	for ; duration < maxDuration; duration += step {
		for _, backup := range []*sim.Node{s.b, s.c} {
			if isOwner(backup, soleTile) {
				return duration, true
			}
			backup.Submit(func(machine *node.Node) { machine.SuspectOwner(machine.Topology().GetRouteByName(soleTile)) })
		}
		s.RunFor(step)
	}
	return duration, false
}

func startLaggingOwner(t *testing.T, lag time.Duration, configure func(*node.Config)) replicaSet {
	s := newReplicaSet(t, "abc", 1, configure)
	s.startAll()
	// The owner would hand its tile to backups that have room.
	var reportLag func()
	reportLag = func() {
		s.c.Submit(func(machine *node.Node) { machine.ReportLag(60 * time.Millisecond) })
		s.Schedule(100*time.Millisecond, reportLag)
	}
	reportLag()
	s.RunFor(settleTime)
	s.a.InputLag = lag
	return s
}

func TestLaggingOwnerKeepsItsTiles(t *testing.T) {
	for _, lag := range []time.Duration{200 * time.Millisecond, 350 * time.Millisecond, 700 * time.Millisecond} {
		s := startLaggingOwner(t, lag, nil)
		_, hasFailedOver := s.runUntilFailover(3 * time.Second)
		s.require(!hasFailedOver && isOwner(s.a, soleTile), fmt.Sprintf("no failover under a lag of %v", lag))
	}
}

func TestOwnerThatLagsBeyondTheCommitTimeoutLosesItsTiles(t *testing.T) {
	_, hasFailedOver := startLaggingOwner(t, 2*time.Second, nil).runUntilFailover(1200 * time.Millisecond)
	if !hasFailedOver {
		t.Error("the tile has not failed over, expected that after 900 ms")
	}
}

func TestLaggingOwnerThatFailsLosesItsTiles(t *testing.T) {
	for name, test := range map[string]struct {
		fail        func(*sim.Node)
		maxDuration time.Duration
	}{
		"killed": {(*sim.Node).Kill, 200 * time.Millisecond},
		"paused": {(*sim.Node).Pause, 800 * time.Millisecond},
	} {
		s := startLaggingOwner(t, 300*time.Millisecond, nil)
		s.runUntilFailover(200 * time.Millisecond)
		test.fail(s.a)
		duration, _ := s.runUntilFailover(time.Second)
		s.require(duration <= test.maxDuration, fmt.Sprintf("%s: a failover within %v, but it took %v", name, test.maxDuration, duration))
	}
}

func TestLagIsNotAnnouncedBeforeTheFinalization(t *testing.T) {
	s := startLaggingOwner(t, 350*time.Millisecond, func(config *node.Config) { config.InitialClusterVersion = version.Lowest })
	_, hasFailedOver := s.runUntilFailover(300 * time.Millisecond)
	s.require(hasFailedOver, "a failover after the failure timeout")
}

// K238: the backups' probe interval had grown with the owner's queue.
func TestOwnerThatFreezesAfterALongLagLosesItsTilesInSixTimeouts(t *testing.T) {
	for _, lag := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond} {
		s := startLaggingOwner(t, lag, nil)
		// The backups' estimates of the round trip follow the answers.
		_, hasFailedOver := s.runUntilFailover(20 * time.Second)
		s.require(!hasFailedOver, fmt.Sprintf("no failover under a lag of %v", lag))
		s.a.Pause()
		duration, _ := s.runUntilFailover(5 * time.Second)
		s.require(duration <= time.Second, fmt.Sprintf("a failover within 1 s after a lag of %v, but it took %v", lag, duration))
	}
}
