package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// abortUnseen makes request reach the backups and time out, while they hear nothing of the abort.
func (s replicaSet) abortUnseen(request *promise.Request) {
	s.t.Helper()
	acks, newEpoch := intercept[wire.AppendAck](s.scenario, nil, s.a), intercept(s.scenario, s.a, nil, followsAbort)
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAborted)
	s.a.Crash()
	s.remove(acks, newEpoch)
}

func TestLaterEpochWinsOverLongerLog(t *testing.T) {
	s := startReplicaSet(t)
	s.abortUnseen(makeRequest(s.a, privateKey))
	s.a.Machine.LosePower()

	longerLog := observe(s.scenario, s.b, s.a, func(m *wire.Answer) bool { return m.Log.End > 0 })
	s.restart(s.a)
	s.require(longerLog.hasMatched(), "b to offer the aborted record")
	s.requireLive(s.a, privateKey)
	s.requireConvergence()
}

func TestRetryLearnsThatWipeRevivedAbortedWrite(t *testing.T) {
	s := startReplicaSet(t)
	request := makeRequest(s.a, privateKey)
	request.Producer, request.Sequence = "gateway", 1
	s.abortUnseen(request)
	s.a.Machine.Wipe()
	s.restart(s.a)

	revived := s.readCell(s.a, privateKey)
	s.require(revived != "", "the aborted write to be revived")
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	s.require(s.readCell(s.a, privateKey) == revived, "the retry to return the first result and change nothing")
	s.requireConvergence()
}

func TestBackupTakesEpochOnlyWithItsWholeLog(t *testing.T) {
	s := startReplicaSet(t)
	intercept(s.scenario, s.a, s.c, hasData)
	committed := s.commit(s.a, privateKey)

	// The next write aborts. Only c hears of the new epoch, and gets none of its records.
	intercept[wire.Append](s.scenario, s.a, s.b)
	headerOnly := observe(s.scenario, s.c, s.a, func(m *wire.AppendAck) bool { return m.Epoch.AbortCount > 0 && !m.IsInstalled })
	s.requireOutcome(s.submitAt(s.a), promise.OutcomeAborted)
	s.waitUntil("c to see the header and not install it", headerOnly.hasMatched)

	s.a.Machine.Wipe()
	s.rules = nil
	s.restart(s.a)
	s.requireLive(s.a, privateKey, committed)
	s.requireKept(committed)
}

func TestFenceDoesNotMakeEmptyLogTheGreatest(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	s.a.Machine.Wipe()
	fetches := intercept[wire.Fetch](s.scenario, s.a, nil)
	s.reserveElection(soleTile, s.a)
	s.a.Start()
	s.waitUntil("a to persist its fence and start fetching", fetches.hasMatched)
	s.a.Machine.LosePower()
	s.remove(fetches)

	fenceAhead := observe(s.scenario, s.c, s.a, isFenced)
	s.start(s.a)
	s.require(fenceAhead.hasMatched(), "c to report a fence above its epoch")
	s.requireLive(s.a, privateKey, committed)
	s.requireKept(committed)
}

// No report reaches the controller, whose next revision would also keep a from creating the log.
func TestAnswersToEarlierStartAreIgnored(t *testing.T) {
	s := newReplicaSet(t, "abcxyz", 1, nil)
	emptyAnswers := observe(s.scenario, nil, s.a, func(m *wire.Answer) bool { return !m.HasLeader })
	intercept[wire.Report](s.scenario, nil, nil)
	s.StartAll()
	s.start(s.a)
	s.remove(emptyAnswers)
	committed := s.commit(s.a, privateKey)

	s.a.Machine.Wipe()
	queries, fences := intercept[wire.Query](s.scenario, nil, nil), observe(s.scenario, s.a, nil, isFence)
	s.a.Start()
	s.awaitState(s.a)
	s.waitUntil("a query", queries.hasMatched)
	s.deliver(emptyAnswers)
	s.requireNoOwner(s.a)
	s.require(!fences.hasMatched(), "the old answers not to end the query phase")
	s.requireKept(committed)
}

func TestEmptyBackupAnswersWhileItRecovers(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	s.a.Machine.LosePower()
	s.b.Machine.Wipe()

	emptyAnswer := observe(s.scenario, s.b, s.a, func(m *wire.Answer) bool { return m.Log.Header.Epoch.Number == 0 })
	s.b.Start()
	s.restart(s.a)
	s.require(emptyAnswer.hasMatched(), "b to answer with an empty log")
	s.requireLive(s.a, privateKey, committed)
	s.requireKept(committed)
}

// delayHighFence raises the fence on the disk of a alone with three starts, and returns its last request to c.
func (s replicaSet) delayHighFence() (delayed *rule) {
	s.t.Helper()
	rivals := s.reserveElection(soleTile, s.a)
	for range 3 {
		s.a.Machine.LosePower()
		toB := intercept(s.scenario, s.a, s.b, isFence)
		delayed = intercept(s.scenario, s.a, s.c, isFence)
		s.a.Start()
		s.waitUntil("a fence", delayed.hasMatched)
		s.remove(toB, delayed)
	}
	s.remove(rivals)
	return delayed
}

func TestOwnerRisesAboveFenceOfDeadProcess(t *testing.T) {
	s := startReplicaSet(t)
	delayedFence := s.delayHighFence()
	number := s.disks[s.a].fence.Number
	s.a.Machine.Wipe()
	s.restart(s.a)
	committed := s.commit(s.a, privateKey)
	s.require(s.disks[s.a].Epoch.Number < number, "the wiped a to have a number below that of the delayed fence")

	s.deliver(delayedFence)
	s.waitUntil("c to hold an epoch above the delayed fence", func() bool { return s.disks[s.c].Epoch.Number > number })
	s.startAll()
	s.requireLive(s.a, privateKey, committed)
	s.requireKept(s.commit(s.a, privateKey))
}

// b is fenced and still holds the old epoch, so only its fence rejects the record.
func TestFenceRejectsDelayedAppend(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	s.startAll()
	delayed := intercept(s.scenario, s.a, nil, hasData)
	attempt := s.submitAt(s.a)
	s.RunFor(50 * time.Millisecond)
	s.a.Pause()
	s.remove(delayed)
	s.isolate(s.a)
	s.reserveElection(soleTile, s.c)
	newEpoch := intercept[wire.Append](s.scenario, s.c, s.b)
	s.waitUntil("c to win", newEpoch.hasMatched)

	s.Network.Heal()
	rejection := observe(s.scenario, s.b, s.a, isFenced, func(m *wire.Answer) bool { return m.Round == 0 })
	s.deliver(delayed)
	s.RunFor(10 * time.Millisecond)
	s.a.Resume()
	s.requireFailure(attempt)
	s.require(rejection.hasMatched(), "b to reject the old epoch")
	s.requireKept(committed)
}

func TestTornTailsOnTwoMachinesLoseNothingCommitted(t *testing.T) {
	// Which sectors survive is random, so the test repeats until both tails are torn. About 1% of the seeds do that.
	for seed := uint64(1); seed <= 2000; seed++ {
		s := newReplicaSet(t, "abc", seed, nil)
		s.startAll()
		intercept(s.scenario, s.a, s.c, hasData)
		committed := s.commit(s.a, privateKey)

		s.a.StallDisk(50 * time.Millisecond)
		s.b.StallDisk(50 * time.Millisecond)
		s.checker.SubmitWrite(&promise.Request{Tile: s.a.Name, Writes: []*promise.Write{{Key: promise.Key{Strip: soleTile, Field: "note", Name: "torn"}, TextSize: 4000}}}, nil)
		s.RunFor(10 * time.Millisecond)
		s.a.Machine.LosePower()
		s.b.Machine.LosePower()
		s.requireConvergence()
		s.requireLive(s.a, privateKey, committed)
		if s.a.Recovery.TornBytes > 0 && s.b.Recovery.TornBytes > 0 {
			return
		}
	}
	t.Fatal("no seed tore both tails")
}

func TestFetchSurvivesLossOfItsSource(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	s.startAll()
	s.a.Machine.Wipe()
	s.reserveElection(soleTile, s.a)
	fetches := intercept[wire.Fetch](s.scenario, s.a, nil)
	s.a.Start()
	s.waitUntil("a fetch", fetches.hasMatched)
	number := s.disks[s.a].fence.Number
	s.waitUntil("a to begin another election", func() bool { return s.disks[s.a].fence.Number > number })
	s.remove(fetches)
	s.start(s.a)
	s.requireLive(s.a, privateKey, committed)
}

// Each abort starts an epoch, which must not discard the part of the log that a wiped backup has staged.
func TestWipedBackupCatchesUpWhileAbortsRecur(t *testing.T) {
	const writeCount, textSize = 900, 1000
	s := newReplicaSet(t, "abc", 1, func(config *node.Config) { config.GossipBytesPerSecond = 3000 })
	s.startAll()
	for index := range writeCount {
		request := makeRequest(s.a, promise.Key{Strip: soleTile, Field: "note", Name: fmt.Sprint(index)})
		request.Writes[0].TextSize = textSize
		s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	}
	s.startAll()
	s.c.Machine.Wipe()
	s.c.Start()
	isRestored := func() bool { return s.c.StateMachine().Summarize().LogBytes > writeCount*textSize }
	for round := 0; round < 40 && !s.PollUntil(2*time.Second, 50*time.Millisecond, isRestored); round++ {
		acks := intercept[wire.AppendAck](s.scenario, s.b, s.a)
		s.submitAt(s.a)
		s.RunFor(1100 * time.Millisecond)
		s.remove(acks)
	}
	s.require(s.a.StateMachine().Summarize().AbortCount > 1, "several aborts during the catch-up")
	s.require(isRestored(), "c to hold the log")
	s.requireConvergence()
}

// A version holds the owner epoch in stored.EpochBits bits. One more would wrap, and report a lower version.
func TestNodeStopsWhenEpochsAreExhausted(t *testing.T) {
	s := startReplicaSet(t)
	replies := observe[wire.ProbeReply](s.scenario, s.b, s.a)
	s.waitUntil("a datagram of b", replies.hasMatched)
	header, _, _ := wire.DecodeHeader(replies.packets[0].Payload)
	announcement := wire.Owner{Tile: topology.NewTileID(soleTile), Node: s.b.ID, OwnerEpoch: stored.MaxEpochNumber - 1}
	s.reserveElection(soleTile, s.a)
	s.Network.Deliver(&sim.Packet{From: s.b, To: s.a, Payload: codec.AppendBytes(header.Append(nil), announcement.Append(nil, wire.TypeOwner))})
	s.waitUntil("a to serve with the last number", func() bool { return s.disks[s.a].OwnerEpoch == stored.MaxEpochNumber && isOwner(s.a, soleTile) })

	var stopCause error
	s.OnFatalError = func(_ *sim.Node, err error) { stopCause = err }
	s.a.Crash()
	s.requireNoOwner(s.a)
	s.require(stopCause != nil, "a to stop")
}
