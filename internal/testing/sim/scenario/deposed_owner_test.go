package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// interceptOwnerAnnouncements keeps from n every message that would show it a later owner of its tile.
func (s *scenario) interceptOwnerAnnouncements(n *sim.Node) {
	intercept[wire.Answer](s, nil, n)
	intercept[wire.Append](s, nil, n)
	intercept[wire.Query](s, nil, n)
	intercept(s, nil, n, func(m *wire.Owner) bool { return m.Tile == topology.NewTileID(n.Name) })
}

// The backups answer the probes of a, but their replies count that they have stopped following a tile of a.
func TestDeposedOwnerGivesNoDefinitiveAnswer(t *testing.T) {
	s := startReplicaSet(t)
	older, newer := makeRequest(s.a, privateKey), makeRequest(s.a, privateKey)
	first, second := older.Writes[0], newer.Writes[0]
	s.requireOutcome(s.checker.SubmitWrite(older, nil), promise.OutcomeAcknowledged)
	s.startAll()
	s.deposeUnnoticed()
	s.requireOutcome(s.checker.SubmitWrite(newer, nil), promise.OutcomeAcknowledged)
	s.interceptOwnerAnnouncements(s.a)
	s.Network.Heal()
	s.a.Resume()
	replies := observe[wire.ProbeReply](s.scenario, nil, s.a)

	conditional := makeRequest(s.a, privateKey)
	conditional.Node, conditional.Writes[0].HasPrecondition = s.a, true
	conditional.Writes[0].Precondition = append(conditional.Writes[0].Precondition, second.Version)
	attempt := s.checker.SubmitWrite(conditional, nil)
	s.require(s.readAt(s.a).Err != nil && replies.hasMatched(), "a plain read to fail although the backups answer")
	s.requireOutcome(attempt, promise.OutcomeRefused)
	s.require(attempt.Err.Code == node.CodeUnavailable, "no verdict on a precondition that holds at b, but the error is: "+attempt.Err.Message)

	s.require(s.readTarget(promise.Target{Node: s.a, Session: newer}).Err != nil, "a read to fail whose session a does not hold")
	for _, target := range []promise.Target{{Node: s.a, AllowsStale: true}, {Node: s.a, Session: older}} {
		live := listLiveVersions(s.readTarget(target).Cells[privateKey])
		s.require(len(live) == 1 && live[0] == first.Version, "a read that accepts the state of a to get it")
	}
	s.requireKept(second)
}

// deposeF makes b1 the owner of f, while the nodes c and f reach only each other and c its backup b2.
// Neither learns of the successor.
func (s line) deposeF() {
	s.t.Helper()
	s.interceptOwnerAnnouncements(s.f)
	intercept[wire.Owner](s.scenario, nil, s.c)
	intercept[wire.Exchange](s.scenario, s.b1, s.c)
	backups := []*sim.Node{s.b1, s.b2}
	s.Network.Block(backups, []*sim.Node{s.f})
	s.Network.Block([]*sim.Node{s.f}, backups)
	s.electFor("f", s.b1)
}

// openBorder lets both sides show each other's cells of the border without a commit.
func (s line) openBorder() {
	s.t.Helper()
	s.awaitWrite(s.c, s.commit(s.f, borderKey))
	s.awaitWrite(s.f, s.commit(s.c, borderKey))
	s.RunFor(10 * time.Millisecond)
}

// The write at c makes the deposed f reply at once, with matching digests and without a confirmation.
func TestReadIsNotAgreedWithDeposedNeighbour(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.openBorder()
	s.deposeF()
	s.commit(s.f, lineKey)
	intercept[wire.Exchange](s.scenario, s.third, nil)
	replies := observe[wire.Exchange](s.scenario, s.f, s.c)
	read := s.beginRead(s.c, 500*time.Millisecond)
	s.RunFor(100 * time.Millisecond)
	s.commit(s.c, borderKey)
	s.require(s.awaitRead(read).Status == node.StatusUnsettled && replies.hasMatched(), "an unsettled read although the deposed f replies")
	s.requireConvergence()
}

// eventLog is a watch's sink that records when the round of the last agreed event began.
type eventLog struct {
	node         *sim.Node
	clock        *sim.Clock
	lastAgreedAt time.Duration
	isLastAgreed bool
	cellCount    int
	timeout      time.Duration
}

func (l *eventLog) IsFull() bool { return false }

func (l *eventLog) End(error) { l.isLastAgreed = false }

func (l *eventLog) Deliver(event node.WatchEvent) {
	l.cellCount += len(event.Cells)
	if l.isLastAgreed = event.Status == node.StatusAgreed; l.isLastAgreed {
		l.lastAgreedAt = l.clock.Now() + event.Expiry - l.timeout - l.node.NodeTime()
	}
}

// beginWatch watches the overlap c-f at n, with a round every 10 ms.
func (s line) beginWatch(n *sim.Node, tileName string) *eventLog {
	log, tile := &eventLog{node: n, clock: &s.Clock, timeout: 100 * time.Millisecond}, n.Local.TilesByName[tileName]
	n.Submit(func(machine *node.Node) {
		_, err := machine.StartWatch(&node.WatchRequest{
			Tile: tile, Overlaps: []*topology.LocalOverlap{tile.OverlapsByName["c-f"]}, Timeout: log.timeout, HeartbeatInterval: 10 * time.Millisecond, Sink: log,
		})
		s.require(err == nil, "the watch to start")
	})
	return log
}

// watchAt is beginWatch, and waits for the first agreed event.
func (s line) watchAt(n *sim.Node, tileName string) *eventLog {
	s.t.Helper()
	log := s.beginWatch(n, tileName)
	s.waitUntil("an agreed event", func() bool { return log.isLastAgreed })
	return log
}

// requireWatchStops requires that no round is reported as agreed that begins from now on. Each write at writer
// forces a reply of the other side.
func (s line) requireWatchStops(log *eventLog, writer *sim.Node) {
	s.t.Helper()
	deposedAt := s.Now()
	for range 10 {
		if writer != nil {
			s.commit(writer, borderKey)
		}
		s.RunFor(50 * time.Millisecond)
	}
	s.require(log.lastAgreedAt < deposedAt && !log.isLastAgreed, "no agreed event once a successor serves")
}

func TestWatchNeedsTheLeaseOfEachSide(t *testing.T) {
	for _, watcher := range []string{"c", "f"} {
		t.Run("watcher at "+watcher, func(t *testing.T) {
			s := startLine(t, "m-f", noLogRewrites)
			s.openBorder()
			log := s.watchAt(s.GetNode(watcher), watcher)
			s.deposeF()
			s.requireWatchStops(log, s.c)
			s.requireConvergence()
		})
	}
}

// Without writes, only renewals serve the watch.
func TestRenewalNeedsTheLeaseOfEachSide(t *testing.T) {
	for _, watcher := range []string{"c", "f"} {
		s := startLineWithReaderAtF(t)
		log := s.watchAt(s.GetNode(watcher), watcher)
		s.deposeF()
		s.requireWatchStops(log, nil)
		s.requireConvergence()
	}
}

// The node stays the owner of c, and only its tile f is deposed. It sees both states, and needs no message.
func TestWatchWithinOneNodeNeedsBothLeases(t *testing.T) {
	s := startLineOnOneNode(t)
	log := s.watchAt(s.c, "c")
	tileF := topology.NewTileID("f")
	intercept[wire.Owner](s.scenario, nil, s.c)
	intercept[wire.Exchange](s.scenario, nil, s.c)
	intercept[wire.Answer](s.scenario, nil, s.c)
	intercept[wire.Query](s.scenario, nil, s.c)
	intercept[wire.Append](s.scenario, nil, s.c)
	intercept(s.scenario, s.c, nil, func(m *wire.Append) bool { return m.Tile == tileF })
	s.reserveElection("c", s.c)
	s.isolate(s.c)
	s.electFor("f", s.b1)
	s.Network.Heal()
	s.require(s.awaitRead(s.checker.ReadTile(promise.TileQuery{Tile: "c", IsLocal: true}, nil)).Err == nil, "the node to confirm tile c")
	s.requireWatchStops(log, nil)
	s.requireConvergence()
}

func TestTwoDeposedOwnersDoNotAgreeWithEachOther(t *testing.T) {
	s := startLine(t, "m-c", noLogRewrites)
	log := s.watchAt(s.c, "c")
	s.isolate(s.c, s.f)
	s.awaitOwners("c", "f")
	s.commit(s.f, lineKey)
	s.requireWatchStops(log, nil)
	query := promise.OverlapQuery{Target: promise.Target{Node: s.c, AllowsStale: true}, Tile: "c", Overlap: "c-f", Timeout: 100 * time.Millisecond}
	s.require(s.awaitRead(s.checker.ReadOverlap(query, nil)).Status == node.StatusUnsettled, "an unsettled read")
	s.requireConvergence()
}

func TestSuccessorWaitsUntilLeaseHasEnded(t *testing.T) {
	startReplicaSet(t).requireSuccessorAwaitsLease(100 * time.Millisecond)
}

func TestSuccessorWaitsUntilExtendedLeaseHasEnded(t *testing.T) {
	s := startReplicaSet(t)
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 45 * time.Millisecond, Max: 45 * time.Millisecond}
	for range 100 {
		s.commit(s.a, privateKey)
	}
	s.resumeRules()
	s.requireSuccessorAwaitsLease(140 * time.Millisecond)
}

// requireSuccessorAwaitsLease lets c grant a a lease of over minLease between its answer to b's first round and b's fence.
func (s replicaSet) requireSuccessorAwaitsLease(minLease time.Duration) {
	s.reserveElection(soleTile, s.b)
	s.isolate(s.a)
	fence := intercept(s.scenario, s.b, s.c, isFence)
	s.waitUntil("b to request a fence", fence.hasMatched)
	s.b.Pause()
	s.remove(fence)
	s.isolate(s.b)
	var leaseEnd time.Duration
	recordGrant := func(grant wire.Grant) bool {
		if grant.Lease > 0 {
			leaseEnd = max(leaseEnd, s.Now()-s.a.NodeTime()+time.Duration(grant.RequestTime)+grant.Lease)
		}
		return true
	}
	observe(s.scenario, s.c, s.a, func(m *wire.AppendAck) bool { return recordGrant(m.Grant) })
	s.RunFor(300 * time.Millisecond)
	s.commit(s.a, privateKey)
	committed := s.commit(s.a, privateKey)

	s.isolate(s.a)
	s.require(leaseEnd > s.Now()+minLease, "a to have a fresh lease")
	s.deliver(fence)
	s.b.Resume()
	s.awaitOwner(s.b, soleTile)
	s.require(s.Now() >= leaseEnd, "b to serve only after the lease of a")
	s.requireKept(committed)
}

func TestHandoverGivesUpTheLease(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	s.a.Submit((*node.Node).BeginLeave)
	s.require(s.RunUntil(30*time.Millisecond, func() bool { return isOwner(s.b, soleTile) || isOwner(s.c, soleTile) }), "a successor within 30 ms of simulated time")
	s.require(!isOwner(s.a, soleTile), "a to have stopped serving")
	s.a.Crash()
	s.requireKept(committed)
}

// Both tiles fail over, and each deposed owner hears only of the other tile's successor. If the old c took
// the write of the new f, the new c could synchronize with the old f and then write without superseding it.
func TestDeposedOwnerDoesNotPairWithNeighboursSuccessor(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.openBorder()
	s.isolate(s.c, s.f)
	s.interceptOwnerAnnouncements(s.c)
	s.interceptOwnerAnnouncements(s.f)
	// b2 is a replica of c too, so it learns of the new c at once. The new f must first come to know the old c.
	intercept(s.scenario, s.b1, s.b2, func(m *wire.Append) bool { return m.IsCommitted && m.Tile == topology.NewTileID("c") })
	intercept[wire.Owner](s.scenario, s.b1, s.b2)
	intercept[wire.Exchange](s.scenario, s.b1, s.b2)
	s.awaitOwners("c", "f")
	s.Network.Heal()
	toNewF, toNewC := observe[wire.Exchange](s.scenario, s.c, s.b2), observe[wire.Exchange](s.scenario, s.f, s.b1)
	toOldC := observe[wire.Exchange](s.scenario, s.b2, s.c)
	withCells := observe(s.scenario, s.b2, s.c, hasCells)
	s.commit(s.f, lineKey)
	s.RunFor(settleTime)
	s.require(toOldC.hasMatched() && !withCells.hasMatched(), "the new f to address the old c, without cells")
	s.require(!toNewF.hasMatched() && !toNewC.hasMatched(), "no deposed owner to answer a successor")
	s.requireConvergence()
}
