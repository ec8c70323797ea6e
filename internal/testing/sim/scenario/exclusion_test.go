package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

func namesOneBackup(m *wire.Append) bool     { return len(m.Header.Backups) == 1 }
func namesBothBackups(m *wire.Append) bool   { return len(m.Header.Backups) == 2 }
func claimsToBeSole(m *wire.QueryReply) bool { return len(m.Log.Header.Backups) == 1 }

// awaitEpoch waits until backup has installed an epoch whose header satisfies condition.
func (s *scenario) awaitEpoch(owner, backup *sim.Node, condition func(*wire.Append) bool) {
	s.t.Helper()
	var epoch wire.Epoch
	header := observe(s, owner, backup, condition, func(m *wire.Append) bool {
		epoch = m.Header.Epoch
		return true
	})
	ack := observe(s, backup, owner, func(m *wire.AppendAck) bool { return m.IsInstalled && m.Epoch == epoch })
	s.waitUntil(backup.Name+" to install the epoch", ack.hasMatched)
	s.RunFor(10 * time.Millisecond)
	s.remove(header, ack)
}

// exclude crashes one backup and waits until the other holds an epoch that names it alone.
func (s *scenario) exclude(owner, excluded, remaining *sim.Node) {
	s.t.Helper()
	excluded.Crash()
	s.awaitEpoch(owner, remaining, namesOneBackup)
}

func TestOwnerRecoversWithoutExcludedBackup(t *testing.T) {
	for name, fail := range map[string]func(*sim.Machine){"power loss": (*sim.Machine).LosePower, "wipe": (*sim.Machine).Wipe} {
		t.Run(name, func(t *testing.T) {
			s, owner, b1, b2 := startReplicaSet(t)
			s.exclude(owner, b2, b1)
			committed := s.commit(owner, ownerKey)
			fail(owner.Machine)

			newEpoch := observe(s, owner, b1, namesOneBackup)
			s.start(owner)
			s.require(newEpoch.hasMatched(), "the new incarnation's epoch to name b1 alone")
			s.requireLive(owner, ownerKey, committed)
			s.requireConvergence()
		})
	}
}

func TestBackupWithoutThePrefixNeverServesAlone(t *testing.T) {
	s, owner, b1, b2 := startReplicaSet(t)
	records := hold(s, owner, b2, hasData)
	committed := s.commit(owner, ownerKey)
	b1.Crash()
	s.RunFor(stepTimeout)
	owner.Machine.Wipe()
	s.remove(records)

	shortLog := observe(s, b2, owner, func(m *wire.QueryReply) bool { return m.Log.End == 0 && !claimsToBeSole(m) })
	s.requireStaysRecovering(owner)
	s.require(shortLog.hasMatched(), "b2 to hold neither the record nor an epoch that names it alone")
	s.startAll()
	s.requireLive(owner, ownerKey, committed)
	s.requireConvergence()
}

// While b1 may still recover the owner alone, a record on b2 alone would be lost.
func TestReturningBackupCountsOnlyAfterOtherDropsExclusion(t *testing.T) {
	for name, fail := range map[string]func(*sim.Machine){"no restart": nil, "power loss": (*sim.Machine).LosePower, "wipe": (*sim.Machine).Wipe} {
		t.Run(name, func(t *testing.T) {
			s, owner, b1, b2 := startReplicaSet(t)
			s.exclude(owner, b2, b1)
			committed := s.commit(owner, ownerKey)
			inclusion := hold(s, owner, b1, namesBothBackups)
			b2.Start()
			s.awaitEpoch(owner, b2, namesBothBackups)

			if fail == nil {
				s.requireOutcome(s.checker.SubmitWrite(makeRequest(owner, ownerKey), nil), promise.OutcomeRefused, promise.OutcomeAborted)
			} else {
				fail(owner.Machine)
				claim := observe(s, b1, owner, claimsToBeSole)
				hold[wire.Append](s, owner, b1)
				installed := observe(s, b2, owner, func(m *wire.AppendAck) bool { return m.IsInstalled && m.Epoch.Incarnation == 2 })
				s.requireStaysRecovering(owner)
				s.require(claim.hasMatched() && installed.hasMatched(), "b1 to claim to be sole, and b2 to acknowledge the new incarnation")
			}
			s.require(inclusion.hasMatched(), "the epoch that names both to be kept from b1")
			s.requireConvergence()
			s.requireLive(owner, ownerKey, committed)
		})
	}
}

func TestDelayedExclusionIsIgnored(t *testing.T) {
	s, owner, b1, b2 := startReplicaSet(t)
	exclusion := observe(s, owner, b1, namesOneBackup)
	s.exclude(owner, b2, b1)
	s.remove(exclusion)
	s.startAll()
	s.deliver(exclusion)
	records := hold(s, owner, b1, hasData)
	committed := s.commit(owner, ownerKey)

	owner.Machine.Wipe()
	b2.Crash()
	s.remove(records)
	s.requireStaysRecovering(owner)
	s.startAll()
	s.requireLive(owner, ownerKey, committed)
	s.requireConvergence()
}

// rollBackToExclusion leaves b1 with an old disk that names it alone, and a later write on b2.
func rollBackToExclusion(t *testing.T) (s *scenario, owner, b1, b2 *sim.Node, committed *promise.Write) {
	t.Helper()
	s, owner, b1, b2 = startReplicaSet(t)
	s.exclude(owner, b2, b1)
	image := b1.Machine.TakeImage()
	s.startAll()
	hold[wire.Append](s, owner, b1)
	committed = s.commit(owner, ownerKey)
	b1.Machine.RollBack(image)
	b1.Start()
	return s, owner, b1, b2, committed
}

func TestOwnersLaterEpochRefutesOldExclusion(t *testing.T) {
	s, owner, b1, b2, committed := rollBackToExclusion(t)
	owner.Machine.LosePower()
	b2.Crash()
	claim, fences := observe(s, b1, owner, claimsToBeSole), observe(s, owner, b1, isFence)
	s.requireStaysRecovering(owner)
	s.require(claim.hasMatched() && !fences.hasMatched(), "b1 to claim to be sole, and the owner not to continue with it")
	s.requireConvergence()
	s.requireLive(owner, ownerKey, committed)
}

func TestRedundancyNeedsCurrentEpochOnOldDisk(t *testing.T) {
	s, owner, _, b2, committed := rollBackToExclusion(t)
	s.require(!s.isRedundant(owner), "no redundancy while b1 holds the old exclusion")
	s.requireConvergence()

	owner.Machine.Wipe()
	b2.Crash()
	s.requireStaysRecovering(owner)
	s.startAll()
	s.requireLive(owner, ownerKey, committed)
}

// The record commits on an acknowledgement from before the wipe, so the check must cover it.
func TestRedundancyNeedsUncommittedRecords(t *testing.T) {
	s, owner, b1, b2 := startReplicaSet(t)
	hold(s, owner, b2, hasData)
	acknowledged := observe(s, b1, owner, func(m *wire.AppendAck) bool { return m.Next > 0 })
	owner.StallDisk(800 * time.Millisecond)
	attempt := s.checker.SubmitWrite(makeRequest(owner, ownerKey), nil)
	s.waitUntil("b1 to acknowledge the record", acknowledged.hasMatched)
	b1.Machine.Wipe()
	hold(s, owner, b1, hasData)
	b1.Start()

	s.require(!s.isRedundant(owner), "no redundancy while no backup holds the record")
	s.require(attempt.Outcome == promise.OutcomePending, "the record to be uncommitted during the check")
	s.requireConvergence()
	owner.Machine.Wipe()
	s.requireConvergence()
}
