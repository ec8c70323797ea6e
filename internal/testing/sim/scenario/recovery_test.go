package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// ownerKey is a key of the owner's private strip.
var ownerKey = promise.Key{Strip: "owner", Field: "note", Name: "k"}

// newReplicaSet returns an owner and its two backups, on three machines. They have not started.
func newReplicaSet(t *testing.T, seed uint64) (s *scenario, owner, b1, b2 *sim.Node) {
	s = newScenario(t, makeFile([]topology.NodeSpec{
		makeNode("owner", "m0", "b1", "b2"), makeNode("b1", "m1", "b2", "owner"), makeNode("b2", "m2", "b1", "owner"),
	}), seed, nil)
	return s, s.GetNode("owner"), s.GetNode("b1"), s.GetNode("b2")
}

func startReplicaSet(t *testing.T) (s *scenario, owner, b1, b2 *sim.Node) {
	t.Helper()
	s, owner, b1, b2 = newReplicaSet(t, 1)
	s.startAll()
	return s, owner, b1, b2
}

func hasData(m *wire.Append) bool      { return len(m.Data) > 0 }
func isLaterEpoch(m *wire.Append) bool { return m.Header.Epoch.Count > 0 }
func isFence(m *wire.Query) bool       { return m.Incarnation > 0 }

// abortUnseen makes request reach the backups and time out, while they hear nothing of the abort.
func (s *scenario) abortUnseen(owner *sim.Node, request *promise.Request) {
	s.t.Helper()
	acks, newEpoch := hold[wire.AppendAck](s, nil, owner), hold(s, owner, nil, isLaterEpoch)
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAborted)
	owner.Crash()
	s.remove(acks, newEpoch)
}

func TestLaterEpochWinsOverLongerLog(t *testing.T) {
	s, owner, b1, _ := startReplicaSet(t)
	s.abortUnseen(owner, makeRequest(owner, ownerKey))
	owner.Machine.LosePower()

	longerLog := observe(s, b1, owner, func(m *wire.QueryReply) bool { return m.Log.End > 0 })
	s.start(owner)
	s.require(longerLog.hasMatched(), "b1 to offer the aborted record")
	s.requireLive(owner, ownerKey)
	s.requireConvergence()
}

func TestRetryLearnsThatWipeRevivedAbortedWrite(t *testing.T) {
	s, owner, _, _ := startReplicaSet(t)
	request := makeRequest(owner, ownerKey)
	request.Producer, request.Sequence = "gateway", 1
	s.abortUnseen(owner, request)
	owner.Machine.Wipe()
	s.start(owner)

	revived := s.readCell(owner, ownerKey)
	s.require(revived != "", "the aborted write to be revived")
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	s.require(s.readCell(owner, ownerKey) == revived, "the retry to return the first result and change nothing")
	s.requireConvergence()
}

func TestBackupTakesEpochOnlyWithItsWholeLog(t *testing.T) {
	s, owner, b1, b2 := startReplicaSet(t)
	hold(s, owner, b2, hasData)
	committed := s.commit(owner, ownerKey)

	// The next write aborts. Only b2 hears of the new epoch, and gets none of its records.
	hold[wire.Append](s, owner, b1)
	headerOnly := observe(s, b2, owner, func(m *wire.AppendAck) bool { return m.Epoch.Count > 0 && !m.IsInstalled })
	s.requireOutcome(s.checker.SubmitWrite(makeRequest(owner, ownerKey), nil), promise.OutcomeAborted)
	s.waitUntil("b2 to see the header and not install it", headerOnly.hasMatched)

	owner.Machine.Wipe()
	s.rules = nil
	s.start(owner)
	s.requireLive(owner, ownerKey, committed)
	s.requireConvergence()
}

func TestFenceDoesNotMakeEmptyLogTheGreatest(t *testing.T) {
	s, owner, _, b2 := startReplicaSet(t)
	committed := s.commit(owner, ownerKey)
	owner.Machine.Wipe()
	fetches := hold[wire.Fetch](s, owner, nil)
	owner.Start()
	s.waitUntil("the owner to persist its fence and start fetching", fetches.hasMatched)
	owner.Machine.LosePower()
	s.remove(fetches)

	fenceAhead := observe(s, b2, owner, func(m *wire.QueryReply) bool {
		return m.Request.Incarnation == 0 && m.Fence.Incarnation > m.Log.Header.Epoch.Incarnation
	})
	s.start(owner)
	s.require(fenceAhead.hasMatched(), "b2 to report a fence above its epoch")
	s.requireLive(owner, ownerKey, committed)
	s.requireConvergence()
}

func TestRepliesToEarlierStartAreIgnored(t *testing.T) {
	s, owner, _, _ := newReplicaSet(t, 1)
	emptyReplies := observe[wire.QueryReply](s, nil, owner)
	s.startAll()
	s.remove(emptyReplies)
	committed := s.commit(owner, ownerKey)

	owner.Machine.Wipe()
	s.Options.Configure = func(config *node.Config) { config.Bootstrap = true }
	queries, fences := hold[wire.Query](s, owner, nil), observe(s, owner, nil, isFence)
	owner.Start()
	s.waitUntil("a query", queries.hasMatched)
	s.deliver(emptyReplies)
	s.requireStaysRecovering(owner)
	s.require(!fences.hasMatched(), "the old replies not to end the query phase")

	s.remove(queries)
	s.start(owner)
	s.requireLive(owner, ownerKey, committed)
	s.requireConvergence()
}

func TestEmptyBackupAnswersWhileItRecovers(t *testing.T) {
	s, owner, b1, _ := startReplicaSet(t)
	committed := s.commit(owner, ownerKey)
	owner.Machine.LosePower()
	b1.Machine.Wipe()

	hold[wire.Query](s, b1, nil)
	emptyReply := observe(s, b1, owner, func(m *wire.QueryReply) bool { return m.Log.Header.Epoch == wire.Epoch{} })
	b1.Start()
	s.start(owner)
	s.require(emptyReply.hasMatched() && !b1.IsServing(), "b1 to answer with an empty log during its own recovery")
	s.requireLive(owner, ownerKey, committed)
	s.requireConvergence()
}

func TestWipedOwnerWaitsForBothBackups(t *testing.T) {
	s, owner, b1, b2 := startReplicaSet(t)
	records := hold(s, owner, b2, hasData)
	committed := s.commit(owner, ownerKey)
	owner.Machine.Wipe()
	b1.Crash()
	s.remove(records)

	shortLog := observe(s, b2, owner, func(m *wire.QueryReply) bool { return m.Log.End == 0 })
	s.requireStaysRecovering(owner)
	s.require(shortLog.hasMatched(), "b2 to offer a log without the record")
	refused := s.awaitRead(s.checker.ReadTile(promise.TileQuery{Tile: owner.Name, IsLocal: true}, nil))
	s.require(refused.Err != nil, "a recovering node to serve no read")

	s.startAll()
	s.requireLive(owner, ownerKey, committed)
	s.requireConvergence()
}

func TestOwnerRecoversAgainAboveFenceOfDeadIncarnation(t *testing.T) {
	s, owner, _, b2 := startReplicaSet(t)
	// Two starts raise the incarnation on the owner's disk alone.
	for range 2 {
		owner.Machine.LosePower()
		fences := hold(s, owner, nil, isFence)
		owner.Start()
		s.waitUntil("a fence", fences.hasMatched)
		s.remove(fences)
	}
	owner.Machine.LosePower()
	otherFences, delayedFence := hold(s, owner, nil, isFence), hold(s, owner, b2, isFence)
	owner.Start()
	s.waitUntil("a fence", delayedFence.hasMatched)
	owner.Machine.Wipe()
	s.remove(otherFences, delayedFence)
	s.start(owner)
	committed := s.commit(owner, ownerKey)

	s.deliver(delayedFence)
	s.waitUntil("the owner to be superseded and recover", func() bool { return owner.SupersededCount == 1 && owner.IsReady() })
	s.requireLive(owner, ownerKey, committed)
	s.commit(owner, ownerKey)
	s.requireConvergence()
}

func TestFenceRejectsDelayedAppend(t *testing.T) {
	s, owner, b1, b2 := newReplicaSet(t, 1)
	oldAppends := observe[wire.Append](s, owner, b1)
	s.startAll()
	s.remove(oldAppends)
	owner.Machine.LosePower()
	hold[wire.Append](s, owner, b2)
	s.start(owner)
	committed := s.commit(owner, ownerKey)

	rejection := observe(s, b1, owner, func(m *wire.QueryReply) bool { return m.Request.Incarnation < m.Fence.Incarnation })
	s.deliver(oldAppends)
	s.waitUntil("b1 to reject the old incarnation", rejection.hasMatched)
	owner.Machine.Wipe()
	s.start(owner)
	s.requireLive(owner, ownerKey, committed)
	s.requireConvergence()
}

func TestTornTailsOnTwoMachinesLoseNothingCommitted(t *testing.T) {
	// Which sectors survive is random, so the test repeats until both tails are torn.
	for seed := uint64(1); seed <= 200; seed++ {
		s, owner, b1, b2 := newReplicaSet(t, seed)
		s.startAll()
		hold(s, owner, b2, hasData)
		committed := s.commit(owner, ownerKey)

		owner.StallDisk(50 * time.Millisecond)
		b1.StallDisk(50 * time.Millisecond)
		s.checker.SubmitWrite(&promise.Request{Tile: owner.Name, Writes: []*promise.Write{{Key: promise.Key{Strip: "owner", Field: "note", Name: "torn"}, TextSize: 4000}}}, nil)
		s.RunFor(10 * time.Millisecond)
		owner.Machine.LosePower()
		b1.Machine.LosePower()
		s.requireConvergence()
		s.requireLive(owner, ownerKey, committed)
		if owner.Recovery.TornBytes > 0 && b1.Recovery.TornBytes > 0 {
			return
		}
	}
	t.Fatal("no seed tore both tails")
}

func TestFetchSurvivesLossOfItsSource(t *testing.T) {
	s, owner, b1, _ := startReplicaSet(t)
	committed := s.commit(owner, ownerKey)
	s.startAll()
	owner.Machine.Wipe()
	fetches := hold[wire.Fetch](s, owner, b1)
	owner.Start()
	s.waitUntil("the owner to give up on the fetch", func() bool { return owner.SupersededCount > 0 })
	s.remove(fetches)
	s.start(owner)
	s.requireLive(owner, ownerKey, committed)
}

// Each abort starts an epoch, which must not discard the part of the log that a wiped backup has staged.
func TestWipedBackupCatchesUpWhileAbortsRecur(t *testing.T) {
	const writeCount, textSize = 900, 1000
	file := makeFile([]topology.NodeSpec{makeNode("owner", "m0", "b1", "b2"), makeNode("b1", "m1", "b2", "owner"), makeNode("b2", "m2", "b1", "owner")})
	s := newScenario(t, file, 1, func(config *node.Config) { config.GossipBytesPerSecond = 3000 })
	s.startAll()
	owner, b1, b2 := s.GetNode("owner"), s.GetNode("b1"), s.GetNode("b2")
	for index := range writeCount {
		request := makeRequest(owner, promise.Key{Strip: "owner", Field: "note", Name: fmt.Sprint(index)})
		request.Writes[0].TextSize = textSize
		s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	}
	s.startAll()
	b2.Machine.Wipe()
	b2.Start()
	isRestored := func() bool { return b2.StateMachine().Summarize().LogBytes > writeCount*textSize }
	for round := 0; round < 40 && !s.PollUntil(2*time.Second, 50*time.Millisecond, isRestored); round++ {
		b1.Pause()
		s.checker.SubmitWrite(makeRequest(owner, ownerKey), nil)
		s.RunFor(1100 * time.Millisecond)
		b1.Resume()
	}
	s.require(owner.StateMachine().Summarize().AbortCount > 1, "several aborts during the catch-up")
	s.require(isRestored(), "b2 to hold the log")
	s.requireConvergence()
}
