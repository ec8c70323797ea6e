package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// connectDeposedOwnerToWipedVoter lets a, which b has deposed, reach only c, which has forgotten its fence.
// It returns a write that b has acknowledged, and c's acknowledgements of a's epoch.
func (s replicaSet) connectDeposedOwnerToWipedVoter() (*promise.Write, *rule) {
	s.t.Helper()
	s.deposeUnnoticed()
	committed := s.commit(s.a, privateKey)
	s.c.Machine.Wipe()
	s.isolate(s.b)
	s.c.Start()
	s.a.Resume()
	s.awaitState(s.c)
	return committed, observe(s.scenario, s.c, s.a, isInstalled)
}

func TestUnverifiedVoterDoesNotCommit(t *testing.T) {
	s := startReplicaSet(t)
	committed, _ := s.connectDeposedOwnerToWipedVoter()
	synced := observe(s.scenario, s.c, s.a, isInstalled, func(m *wire.AppendAck) bool { return m.Next > 0 })
	s.requireFailure(s.submitAt(s.a))
	s.require(synced.hasMatched(), "c to sync the record of the deposed owner")
	s.requireKept(committed)
}

func TestUnverifiedVoterDoesNotConfirmRead(t *testing.T) {
	s := startReplicaSet(t)
	committed, acks := s.connectDeposedOwnerToWipedVoter()
	s.waitUntil("c to follow the deposed owner", acks.hasMatched)
	s.require(isOwner(s.a, soleTile) && s.readAt(s.a).Err != nil, "the deposed owner to refuse the read")
	s.requireKept(committed)
}

// Only a and b have the write, so a wiped a and c must wait for b although they are a majority.
func TestUnverifiedMajorityDoesNotElect(t *testing.T) {
	s := startReplicaSet(t)
	records := intercept(s.scenario, s.a, s.c, hasData)
	committed := s.commit(s.a, privateKey)
	s.a.Machine.Wipe()
	s.b.Crash()
	s.remove(records)

	shortLog := observe(s.scenario, s.c, s.a, func(m *wire.Answer) bool { return m.Log.End == 0 })
	s.requireNoOwner(s.a, s.c)
	s.require(shortLog.hasMatched(), "c to offer a log without the record")
	s.require(s.readAt(s.a).Err != nil, "a node without an election to serve no read")
	s.requireKept(committed)
}

func TestLaggingCandidateAdoptsGreatestLog(t *testing.T) {
	s := startReplicaSet(t)
	s.commit(s.a, privateKey)
	s.startAll()
	intercept(s.scenario, s.a, s.c, hasData)
	committed := s.commit(s.a, privateKey)
	s.a.Crash()
	fetches := observe[wire.Fetch](s.scenario, s.c, s.b)
	s.elect(s.c)
	s.require(fetches.hasMatched(), "c to fetch the record from b")
	s.requireLive(s.a, privateKey, committed)
	s.requireKept(committed)
}

// beginElectionOfC lets b resign in a handover to a, whose queries are lost. c defers to a, so both others
// answer its first round. All three are verified, so a and b can also elect without c.
func (s replicaSet) beginElectionOfC() (rivals *rule) {
	s.t.Helper()
	s.a.Crash()
	s.elect(s.b)
	s.a.Start()
	resignation := observe(s.scenario, s.b, s.c, func(m *wire.Query) bool { return m.Resignation.Number != 0 })
	answers := intercept(s.scenario, nil, s.b, func(*wire.Answer) bool { return resignation.hasMatched() })
	s.waitUntil("b to resign", resignation.hasMatched)
	rivals = s.reserveElection(soleTile, s.c)
	s.RunFor(10 * time.Millisecond)
	s.remove(answers)
	return rivals
}

// overtakeC pauses c, ends rules, and lets b commit a write with a.
func (s replicaSet) overtakeC(rules ...*rule) *promise.Write {
	s.t.Helper()
	s.c.Pause()
	s.isolate(s.c)
	s.remove(rules...)
	s.elect(s.b)
	return s.commit(s.a, privateKey)
}

// If c listed the nonce of the wiped a, the two would commit in an epoch below that of b.
func TestAnswerOfProcessThatStartedDuringElectionIsIgnored(t *testing.T) {
	s := startPlacement(t, "abcxyz")
	rivals := s.beginElectionOfC()
	fence, answer := intercept(s.scenario, s.c, s.a, isFence), intercept(s.scenario, s.b, s.c, isFenced)
	s.waitUntil("c to fence b", func() bool { return fence.hasMatched() && answer.hasMatched() })
	number := s.disks[s.c].fence.Number
	committed := s.overtakeC(rivals, fence, answer)

	s.a.Machine.Wipe()
	s.isolate(s.b)
	s.a.Start()
	s.awaitState(s.a)
	lateAnswer := observe(s.scenario, s.a, s.c, isFenced)
	s.deliver(fence)
	s.waitUntil("the new process of a to accept the old fence", lateAnswer.hasMatched)
	s.RunFor(2 * time.Millisecond)
	s.deliver(answer)
	s.c.Resume()
	s.requireNoOwner(s.a, s.c)
	s.require(s.disks[s.c].Epoch.Number == number, "c to have begun the epoch of its old fence")
	s.requireKept(committed)
}

// b and c choose the same number, because the requests of c for a fence are delayed.
func TestFenceRefusesEqualNumberOfOtherCandidate(t *testing.T) {
	s := startReplicaSet(t)
	rivals := s.beginElectionOfC()
	toA, toB := intercept(s.scenario, s.c, s.a, isFence), intercept(s.scenario, s.c, s.b, isFence)
	s.waitUntil("c to fence itself", toA.hasMatched)
	committed := s.overtakeC(rivals, toA, toB)
	number := s.disks[s.b].Epoch.Number
	s.require(number == s.disks[s.c].fence.Number, "b to win the number of the fence of c")

	s.isolate(s.b)
	secondWinner := observe(s.scenario, s.c, nil, func(m *wire.Append) bool { return m.Header.Epoch.Number == number })
	s.deliver(toA)
	s.RunFor(5 * time.Millisecond)
	s.c.Resume()
	s.elect(s.c)
	s.require(!secondWinner.hasMatched(), "c to need a higher number")
	s.requireKept(committed)
}

// With the next number, the abort of the cut-off owner would have the same epoch as the election of b.
func TestAbortKeepsTheEpochNumber(t *testing.T) {
	s := startReplicaSet(t)
	number := s.disks[s.a].Epoch.Number
	s.isolate(s.a)
	attempt := s.submitAt(s.a)
	s.elect(s.b)
	committed := s.commit(s.a, privateKey)
	s.requireOutcome(attempt, promise.OutcomeAborted)
	s.require(s.disks[s.a].Epoch.Number == number && s.disks[s.b].Epoch.Number == number+1, "the abort to stay below the epoch of b")
	s.requireKept(committed)
}

// c follows the abort's epoch but lacks its log, and b never hears of it, so b revives the aborted write.
func TestReadWaitsUntilAbortHasCommitted(t *testing.T) {
	s := startReplicaSet(t)
	records := intercept(s.scenario, s.a, s.c, hasData)
	s.commit(s.a, promise.Key{Strip: soleTile, Field: "note", Name: "prefix"})
	intercept[wire.AppendAck](s.scenario, s.b, s.a)
	intercept(s.scenario, s.a, s.b, followsAbort)
	staged := observe(s.scenario, s.c, s.a, func(m *wire.AppendAck) bool { return m.Epoch.AbortCount > 0 && !m.IsInstalled })
	s.requireOutcome(s.submitAt(s.a), promise.OutcomeAborted)
	s.waitUntil("c to follow the abort without its log", staged.hasMatched)
	s.require(s.readAt(s.a).Err != nil, "no definitive answer that the key is absent")

	s.a.Crash()
	s.remove(records)
	s.elect(s.b)
	s.require(s.readCell(s.a, privateKey) != "", "b to revive the aborted write")
	s.requireConvergence()
}

// The excluded c still holds a header that names it, but the greatest log decides who votes.
func TestCandidateMustBeVoterOfGreatestLog(t *testing.T) {
	s := startReplicaSet(t)
	s.excludeC()
	committed := s.commit(s.a, privateKey)
	s.a.Crash()
	s.b.Crash()
	intercept[wire.Query](s.scenario, s.a, nil)
	intercept[wire.Query](s.scenario, s.b, nil)
	answers, fences := observe[wire.Answer](s.scenario, nil, s.c), observe(s.scenario, s.c, nil, isFence)
	s.requireNoOwner(s.a, s.b, s.c)
	s.require(answers.hasMatched() && !fences.hasMatched(), "c to get answers and to fence nobody")
	s.requireKept(committed)
}

// c has won and fetches the log when a higher fence of a reaches it.
func TestCandidateStopsWhenItsOwnFenceRises(t *testing.T) {
	s := startReplicaSet(t)
	records := intercept(s.scenario, s.a, s.c, hasData)
	committed := s.commit(s.a, privateKey)
	delayedFence := s.delayHighFence()
	s.a.Crash()
	s.remove(records)
	s.reserveElection(soleTile, s.c)
	fetched, fenced := intercept[wire.Fragment](s.scenario, s.b, s.c), observe(s.scenario, s.b, s.c, isFenced)
	// The fetch leaves with the fence, so its reply alone does not show that c has won.
	s.waitUntil("c to win and to fetch", func() bool { return fetched.hasMatched() && fenced.hasMatched() })
	s.RunFor(2 * time.Millisecond)
	number := s.disks[s.c].fence.Number

	s.deliver(delayedFence)
	s.deliver(fetched)
	s.RunFor(10 * time.Millisecond)
	s.require(s.disks[s.c].fence.Number > number && s.disks[s.c].Epoch.Number < number, "c not to begin the epoch of its old fence")
	s.requireKept(committed)
}

// The answer to a repeated query of the first round does not wait for the disk, so it proves no fence.
func TestFenceCountsOnlyOnceDurable(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	s.a.Crash()
	intercept[wire.Query](s.scenario, s.c, nil)
	queries, fences := observe(s.scenario, s.b, s.c, func(m *wire.Query) bool { return !isFence(m) }), observe(s.scenario, s.b, s.c, isFence)
	s.waitUntil("b to request a fence", fences.hasMatched)
	s.c.StallDisk(500 * time.Millisecond)
	s.RunFor(2 * time.Millisecond)
	s.deliver(queries)
	number := s.disks[s.b].fence.Number
	s.RunFor(400 * time.Millisecond)
	s.require(s.disks[s.c].fence.Number < number && s.disks[s.b].Epoch.Number < number, "b to begin no epoch while c syncs its fence")
	s.requireKept(committed)
}

// b hears nothing of a, but c does, so the first round raises no fence.
func TestOneBadLinkDoesNotDeposeOwner(t *testing.T) {
	s := startReplicaSet(t)
	s.Network.Block(s.a.Machine.Nodes, s.b.Machine.Nodes)
	queries, fences := observe[wire.Query](s.scenario, s.b, s.c), observe(s.scenario, s.b, nil, isFence)
	s.RunFor(2 * settleTime)
	s.require(queries.hasMatched() && !fences.hasMatched() && isOwner(s.a, soleTile), "b to campaign, and a to keep the tile")
	s.requireKept(s.commit(s.a, privateKey))
}

func TestSuspicionOfOneBackupReachesTheOther(t *testing.T) {
	s := startReplicaSet(t)
	s.commit(s.a, privateKey)
	s.RunFor(time.Second)
	s.a.Machine.LosePower()
	s.RunFor(20 * time.Millisecond)
	lostAt := s.Now()
	suspicion := intercept[wire.Owner](s.scenario, s.b, s.c)
	s.b.Submit(func(machine *node.Node) { machine.SuspectOwner(s.b.Local.GetRouteByName(soleTile)) })
	s.RunFor(20 * time.Millisecond)
	s.remove(suspicion)
	s.waitUntil("a failover", func() bool { return isOwner(s.b, soleTile) || isOwner(s.c, soleTile) })
	s.require(suspicion.hasMatched() && s.Now()-lostAt < 250*time.Millisecond, fmt.Sprint("a failover within 250 ms, but it took ", s.Now()-lostAt))
}
