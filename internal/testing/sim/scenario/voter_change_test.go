package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// restartFaults are the ways in which a machine can restart, by name.
var restartFaults = map[string]func(*sim.Machine){"power loss": (*sim.Machine).LosePower, "wipe": (*sim.Machine).Wipe}

func TestOwnerRestartsWithoutExcludedVoter(t *testing.T) {
	for name, fail := range restartFaults {
		t.Run(name, func(t *testing.T) {
			s := startReplicaSet(t)
			s.excludeC()
			committed := s.commit(s.a, privateKey)
			fail(s.a.Machine)

			newEpoch := observe(s.scenario, nil, nil, hasTwoVoters)
			s.start(s.a)
			s.require(newEpoch.hasMatched(), "the new epoch to have two voters")
			s.requireLive(s.a, privateKey, committed)
			s.requireKept(committed)
		})
	}
}

func TestVoterWithoutThePrefixNeverBecomesTheOnlyPartner(t *testing.T) {
	s := startReplicaSet(t)
	records := intercept(s.scenario, s.a, s.c, hasData)
	committed := s.commit(s.a, privateKey)
	s.b.Crash()
	s.RunFor(stepTimeout)
	s.a.Machine.Wipe()
	s.remove(records)

	shortLog := observe(s.scenario, s.c, s.a, func(m *wire.Answer) bool { return m.Log.End == 0 && m.Log.Header.CountVoters() == 3 })
	s.requireNoOwner(s.a, s.c)
	s.require(shortLog.hasMatched(), "c to hold neither the record nor an epoch without b")
	s.requireKept(committed)
}

// The header lists the nonce of the empty c, so b and c are a verified majority before c has any record.
func TestReturningVoterIsVerifiedBeforeCatchUp(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	s.excludeC()
	s.c.Machine.Wipe()
	intercept(s.scenario, s.a, s.c, hasData)
	s.c.Start()
	s.waitUntil("b to hold the inclusion", func() bool { return s.disks[s.b].CountVoters() == 3 })
	s.a.Crash()

	emptyAnswer := observe(s.scenario, s.c, s.b, func(m *wire.Answer) bool { return m.Log.Header.Epoch.Number == 0 })
	s.elect(s.b)
	s.require(emptyAnswer.hasMatched(), "c to vote with an empty log")
	s.requireLive(s.a, privateKey, committed)
	s.requireKept(s.commit(s.a, privateKey))
}

// While b holds only the header with the voters a and b, those two could elect without a record on a and c.
func TestInclusionCommitsNothingUntilBothOldVotersHoldIt(t *testing.T) {
	for name, fail := range map[string]func(*sim.Machine){"no restart": nil, "inherited by a candidate": (*sim.Machine).LosePower, "wipe": (*sim.Machine).Wipe} {
		t.Run(name, func(t *testing.T) {
			s := startReplicaSet(t)
			s.excludeC()
			committed := s.commit(s.a, privateKey)
			inclusion := intercept(s.scenario, s.a, s.b, hasThreeVoters)
			s.c.Start()
			s.waitUntil("c to hold the inclusion", func() bool { return inclusion.hasMatched() && s.disks[s.c].Epoch == s.disks[s.a].Epoch })

			if fail == nil {
				s.RunFor(2 * time.Millisecond)
				s.requireFailure(s.submitAt(s.a))
			} else {
				number := s.disks[s.c].Epoch.Number
				fail(s.a.Machine)
				s.reserveElection(soleTile, s.a)
				intercept[wire.Append](s.scenario, s.a, s.b)
				s.requireNoOwner(s.a)
				s.require(s.disks[s.c].Epoch.Number > number, "c to acknowledge the epoch of the restarted a")
			}
			s.require(inclusion.hasMatched() && s.disks[s.b].CountVoters() == 2, "b to lack the inclusion")
			s.requireKept(committed)
		})
	}
}

// beginExclusionOfB cuts b off, and leaves only a with the header whose voters are a and c.
func (s replicaSet) beginExclusionOfB() (exclusion *rule) {
	s.t.Helper()
	s.isolate(s.b)
	exclusion = intercept(s.scenario, s.a, s.c, hasTwoVoters)
	s.waitUntil("a to send the exclusion of b", exclusion.hasMatched)
	return exclusion
}

// b and c elect in the old set and commit. Once c is wiped, a and c are all voters of the incomplete header.
// With the cluster state on x, y and z, the minimum epoch check passes, so only the quorum rule prevents the election.
func TestIncompleteExclusionNeedsQuorumOfOldVoters(t *testing.T) {
	for name, isHeaderDelivered := range map[string]bool{"the wiped voter lacks the header": false, "the wiped voter holds the header unverified": true} {
		for _, placement := range []string{"abc", "abcxyz"} {
			t.Run(name+" on "+placement, func(t *testing.T) {
				s := startPlacement(t, placement)
				exclusion := s.beginExclusionOfB()
				s.deposeUnnoticed()
				committed := s.commit(s.a, privateKey)

				s.c.Machine.Wipe()
				s.isolate(s.b)
				// The datagrams that b has already sent are lost.
				s.RunFor(2 * time.Millisecond)
				s.c.Start()
				if isHeaderDelivered {
					s.remove(exclusion)
					s.a.Resume()
					s.waitUntil("c to hold the exclusion", func() bool { return s.disks[s.c].CountVoters() == 2 })
					s.RunFor(100 * time.Millisecond)
					s.requireFailure(s.submitAt(s.a))
				}
				s.a.Crash()
				s.remove(exclusion)
				s.requireNoOwner(s.a, s.c)
				s.requireKept(committed)
			})
		}
	}
}

// The owner counts as holding the change, so a header that only others hold would complete it falsely.
func TestHeaderLeavesOnlyAfterOwnersFsync(t *testing.T) {
	s := startReplicaSet(t)
	s.excludeC()
	committed := s.commit(s.a, privateKey)
	fenced, inclusion := observe(s.scenario, nil, s.a, isFenced), observe(s.scenario, s.a, nil, hasThreeVoters)
	s.c.Start()
	s.waitUntil("a fenced answer", fenced.hasMatched)
	s.a.StallDisk(500 * time.Millisecond)
	s.waitUntil("a to send the inclusion", inclusion.hasMatched)
	s.require(s.disks[s.a].CountVoters() == 3, "a to have synced the inclusion before it sends it")
	s.a.Machine.LosePower()
	s.requireKept(committed)
}

func TestDelayedExclusionIsIgnored(t *testing.T) {
	s := startReplicaSet(t)
	exclusion := observe(s.scenario, s.a, s.b, hasTwoVoters)
	s.excludeC()
	s.remove(exclusion)
	s.startAll()
	s.deliver(exclusion)
	records := intercept(s.scenario, s.a, s.b, hasData)
	committed := s.commit(s.a, privateKey)

	s.a.Machine.Wipe()
	s.c.Crash()
	s.remove(records)
	s.requireNoOwner(s.a, s.b)
	s.requireKept(committed)
}

// rollBackToExclusion leaves b with an old disk whose voters are a and b, and a later write on a and c.
func (s replicaSet) rollBackToExclusion() *promise.Write {
	s.t.Helper()
	s.excludeC()
	image := s.b.Machine.TakeImage()
	s.startAll()
	intercept[wire.Append](s.scenario, s.a, s.b)
	committed := s.commit(s.a, privateKey)
	s.b.Machine.RollBack(image)
	s.b.Start()
	return committed
}

func TestLaterEpochRefutesOldExclusion(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.rollBackToExclusion()
	s.a.Machine.LosePower()
	s.c.Crash()
	oldHeader := observe(s.scenario, s.b, s.a, func(m *wire.Answer) bool { return m.Log.Header.CountVoters() == 2 })
	fences := observe(s.scenario, nil, nil, isFence)
	s.requireNoOwner(s.a, s.b)
	s.require(oldHeader.hasMatched() && !fences.hasMatched(), "b to offer the old header, and no candidate to continue with it")
	s.requireKept(committed)
}

func TestRedundancyNeedsCurrentEpochOnOldDisk(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.rollBackToExclusion()
	s.RunFor(time.Second)
	s.require(!s.isRedundant(s.a) && !s.isRedundant(s.b), "no redundancy while b holds the old exclusion")
	s.requireConvergence()

	s.a.Machine.Wipe()
	s.c.Crash()
	s.requireNoOwner(s.a, s.b)
	s.requireKept(committed)
}

// The record commits on an acknowledgement from before the wipe, so the check must cover it.
func TestRedundancyNeedsUncommittedRecords(t *testing.T) {
	s := startReplicaSet(t)
	intercept(s.scenario, s.a, s.c, hasData)
	acknowledged := observe(s.scenario, s.b, s.a, func(m *wire.AppendAck) bool { return m.Next > 0 })
	s.a.StallDisk(800 * time.Millisecond)
	attempt := s.submitAt(s.a)
	s.waitUntil("b to acknowledge the record", acknowledged.hasMatched)
	s.require(!s.isRedundant(s.a), "no redundancy while c lacks the record")
	s.b.Machine.Wipe()
	intercept(s.scenario, s.a, s.b, hasData)
	s.b.Start()

	s.require(!s.isRedundant(s.a), "no redundancy while no backup holds the record")
	s.require(attempt.Outcome == promise.OutcomePending, "the record to be uncommitted during the check")
	s.requireConvergence()
	s.a.Machine.Wipe()
	s.requireConvergence()
}

// b holds the whole log after its restart, but until an epoch lists it, the loss of a would stop the tile.
func TestRedundancyNeedsVerifiedVoters(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	elections := intercept[wire.Query](s.scenario, s.a, nil)
	s.b.Crash()
	s.b.Start()
	s.RunFor(time.Second)
	s.require(elections.hasMatched() && !s.isRedundant(s.a) && !s.isRedundant(s.b), "no redundancy while b is unverified")
	s.requireKept(committed)
}
