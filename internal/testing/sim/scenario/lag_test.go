package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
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

// The lag that the backup c reports. An owner sheds its tile only if both backups are idle.
const idleBackupLag, busyBackupLag time.Duration = 0, 60 * time.Millisecond

func startLaggingOwner(t *testing.T, lag, backupLag time.Duration, configure func(*node.Config)) replicaSet {
	s := newReplicaSet(t, "abc", 1, configure)
	s.startAll()
	var reportLag func()
	reportLag = func() {
		s.c.Submit(func(machine *node.Node) { machine.ReportLag(backupLag) })
		s.Schedule(100*time.Millisecond, reportLag)
	}
	if backupLag != idleBackupLag {
		reportLag()
	}
	s.RunFor(settleTime)
	s.a.InputLag = lag
	return s
}

// startOwnersThatCannotShed returns an owner with a busy backup, and one with idle backups that lags although it uses a whole core.
func startOwnersThatCannotShed(t *testing.T, lag time.Duration) []replicaSet {
	s, usage := startLaggingOwner(t, 0, idleBackupLag, nil), controller.Usage{CoreCount: 1}
	var reportUsage func()
	reportUsage = func() {
		usage.CPUTime += time.Second
		s.a.Submit(func(machine *node.Node) { machine.SetUsage(usage) })
		s.Schedule(time.Second, reportUsage)
	}
	reportUsage()
	s.RunFor(2 * time.Second)
	s.a.InputLag = lag
	return []replicaSet{startLaggingOwner(t, lag, busyBackupLag, nil), s}
}

// requireOwnerChanges checks how often a has shed the tile, and how often a backup has taken it for the silence of a.
func (s replicaSet) requireOwnerChanges(expectedSheddingCount, expectedFailoverCount uint64) {
	s.t.Helper()
	countChanges := func(n *sim.Node, cause replication.ChangeCause) uint64 {
		return n.StateMachine().Summarize().ChangeCounts[cause]
	}
	sheddingCount := countChanges(s.a, replication.HandoverOverload)
	failoverCount := countChanges(s.b, replication.FailoverSilent) + countChanges(s.c, replication.FailoverSilent)
	s.require(sheddingCount == expectedSheddingCount && failoverCount == expectedFailoverCount, fmt.Sprintf(
		"%d sheddings and %d failovers under a lag of %v, but there were %d and %d", expectedSheddingCount, expectedFailoverCount, s.a.InputLag, sheddingCount, failoverCount))
}

func TestLaggingOwnerKeepsItsTiles(t *testing.T) {
	for _, lag := range []time.Duration{200 * time.Millisecond, 350 * time.Millisecond, 700 * time.Millisecond} {
		for _, s := range startOwnersThatCannotShed(t, lag) {
			_, hasFailedOver := s.runUntilFailover(3 * time.Second)
			s.require(!hasFailedOver && isOwner(s.a, soleTile), fmt.Sprintf("no failover under a lag of %v", lag))
		}
	}
}

func TestLaggingOwnerKeepsItsTilesBesideIdleBackupsBelowTheSheddingLag(t *testing.T) {
	s := startLaggingOwner(t, 90*time.Millisecond, idleBackupLag, nil)
	_, hasFailedOver := s.runUntilFailover(3 * time.Second)
	s.require(!hasFailedOver && isOwner(s.a, soleTile), "no failover under a lag of 90ms")
}

// The notices must postpone the verdict of idle backups too, until the owner sheds the tile.
func TestLaggingOwnerShedsItsTilesToIdleBackupsWithoutAFailover(t *testing.T) {
	for _, lag := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 350 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second} {
		s := startLaggingOwner(t, lag, idleBackupLag, nil)
		duration, hasMoved := s.runUntilFailover(1200 * time.Millisecond)
		s.require(hasMoved && duration >= 300*time.Millisecond, fmt.Sprintf("a new owner after 300ms to 1.2s under a lag of %v, but it took %v", lag, duration))
		s.requireOwnerChanges(1, 0)
	}
}

func TestOwnerThatLagsBeyondTheCommitTimeoutLosesItsTiles(t *testing.T) {
	for _, s := range startOwnersThatCannotShed(t, 2*time.Second) {
		if _, hasFailedOver := s.runUntilFailover(1200 * time.Millisecond); !hasFailedOver {
			t.Error("the tile has not failed over, expected that after 900 ms")
		}
		// The notices of a busy c wait in the owner's socket, so it would shed the tile after 1 s. The backups must not depend on that.
		s.requireOwnerChanges(0, 1)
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
		for _, backupLag := range []time.Duration{idleBackupLag, busyBackupLag} {
			s := startLaggingOwner(t, 300*time.Millisecond, backupLag, nil)
			_, hasFailedOver := s.runUntilFailover(200 * time.Millisecond)
			s.require(!hasFailedOver, fmt.Sprintf("%s, backupLag %v: no failover before the failure", name, backupLag))
			test.fail(s.a)
			duration, _ := s.runUntilFailover(time.Second)
			s.require(duration <= test.maxDuration, fmt.Sprintf("%s, backupLag %v: a failover within %v, but it took %v", name, backupLag, test.maxDuration, duration))
		}
	}
}

func TestLagIsNotAnnouncedBeforeTheFinalization(t *testing.T) {
	for _, backupLag := range []time.Duration{idleBackupLag, busyBackupLag} {
		s := startLaggingOwner(t, 350*time.Millisecond, backupLag, func(config *node.Config) { config.InitialClusterVersion = version.Lowest })
		_, hasFailedOver := s.runUntilFailover(300 * time.Millisecond)
		s.require(hasFailedOver, fmt.Sprintf("backupLag %v: a failover after the failure timeout", backupLag))
		s.requireOwnerChanges(0, 1)
	}
}

// K238: the backups' probe interval had grown with the owner's queue.
func TestOwnerThatFreezesAfterALongLagLosesItsTilesInSixTimeouts(t *testing.T) {
	for _, lag := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond} {
		s := startLaggingOwner(t, lag, busyBackupLag, nil)
		// The backups' estimates of the round trip follow the answers.
		_, hasFailedOver := s.runUntilFailover(20 * time.Second)
		s.require(!hasFailedOver, fmt.Sprintf("no failover under a lag of %v", lag))
		s.a.Pause()
		duration, _ := s.runUntilFailover(5 * time.Second)
		s.require(duration <= time.Second, fmt.Sprintf("a failover within 1 s after a lag of %v, but it took %v", lag, duration))
	}
}
