package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// runToSnapshot returns the same state at each call. The cluster state is on other nodes, so b and c exchange no heartbeat.
func runToSnapshot(t *testing.T) replicaSet {
	t.Helper()
	s := startPlacement(t, "abcxyz")
	s.commit(s.a, privateKey)
	s.RunFor(2 * settleTime)
	return s
}

// revertBesideFailedOwner commits a write on a and b only, crashes a, and reverts b to the snapshot in twin.
func (s replicaSet) revertBesideFailedOwner(twin replicaSet) *promise.Write {
	s.t.Helper()
	records := intercept(s.scenario, s.a, s.c, hasData)
	committed := s.commit(s.a, privateKey)
	s.a.Crash()
	s.remove(records)
	s.b.RevertTo(twin.b)
	return committed
}

func TestRevertedProcessDoesNotVote(t *testing.T) {
	for _, snapshotAge := range []time.Duration{20 * time.Second, 5 * time.Minute} {
		s, twin := runToSnapshot(t), runToSnapshot(t)
		s.RunFor(snapshotAge)
		committed := s.revertBesideFailedOwner(twin)
		startCount := s.b.StartCount
		s.requireNoOwner(s.b, s.c)
		s.waitUntil("b to restart", func() bool { return s.b.StartCount == startCount+1 })
		s.requireNoOwner(s.b, s.c)
		s.requireKept(committed)
	}
}

// b has no baseline for the present process of c.
func TestRevertedProcessDoesNotVoteWithALaterProcess(t *testing.T) {
	s, twin := runToSnapshot(t), runToSnapshot(t)
	s.RunFor(time.Minute)
	s.c.Crash()
	s.c.Start()
	s.RunFor(2 * settleTime)
	committed := s.revertBesideFailedOwner(twin)
	replies := intercept[wire.ProbeReply](s.scenario, nil, s.b)
	s.requireNoOwner(s.b, s.c)
	s.remove(replies)
	s.requireKept(committed)
}

func TestPausedProcessVotes(t *testing.T) {
	s := runToSnapshot(t)
	startCount := s.b.StartCount
	s.b.Machine.SetClockRate(0.9)
	s.c.Machine.SetClockRate(1.1)
	s.RunFor(time.Minute)
	committed := s.commit(s.a, privateKey)
	s.b.Pause()
	s.a.Crash()
	s.RunFor(5 * time.Minute)
	s.b.Resume()
	s.waitUntil("b or c to own the tile", func() bool { return isOwner(s.b, soleTile) || isOwner(s.c, soleTile) })
	s.require(s.b.StartCount == startCount, "b to keep its process")
	s.requireKept(committed)
}

func TestClockThatJumpsAheadRestartsNoOtherNode(t *testing.T) {
	s := runToSnapshot(t)
	startCount := s.a.StartCount + s.b.StartCount + s.c.StartCount
	s.c.Machine.SetClockRate(1e6)
	s.c.Pause()
	s.RunFor(time.Millisecond)
	s.c.Machine.SetClockRate(1)
	s.c.Resume()
	s.RunFor(2 * time.Minute)
	s.require(s.a.StartCount+s.b.StartCount+s.c.StartCount == startCount, "no node to restart")
	committed := s.commit(s.a, privateKey)
	s.a.Crash()
	s.waitUntil("b or c to own the tile", func() bool { return isOwner(s.b, soleTile) || isOwner(s.c, soleTile) })
	s.requireKept(committed)
}
