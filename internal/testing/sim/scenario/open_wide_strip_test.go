package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

var stripOpeningLatency = sim.Latency{Min: 10 * time.Millisecond}

// openLineAtF opens the wide strip at f towards each writer, by reading and writing it on a network that is slow for a while.
func (s line) openLineAtF(writers ...*sim.Node) {
	s.t.Helper()
	s.Network.Intercept, s.Network.Latency = nil, stripOpeningLatency
	for _, writer := range slices.Repeat(writers, 20) {
		s.checker.ReadTile(promise.TileQuery{Tile: "f", Keys: []promise.Key{lineKey}, Timeout: 100 * time.Millisecond}, nil)
		s.awaitWrite(s.f, s.commit(writer, lineKey))
	}
	s.RunFor(200 * time.Millisecond)
	s.resumeRules()
}

// isShown reports whether the tile of n has write 100 ms from now.
func (s line) isShown(n *sim.Node, write *promise.Write) bool {
	s.RunFor(100 * time.Millisecond)
	cells, _ := s.checker.Inspect(n.Name, write.Strip)
	return slices.Contains(listLiveVersions(cells[write.Key]), write.Version)
}

// With a SlowRoundTrip of 0 the network stays slow. Otherwise one fast reply to a probe would make every cell wait for its commit.
func TestWideStripIsOpenTowardsOneNeighbour(t *testing.T) {
	s := newLine(newScenario(t, makeLineFile("m-f"), 1, func(config *node.Config) {
		config.DisableShortcuts, config.MinRewriteBytes, config.SlowRoundTrip = true, noLogRewrites, 0
	}))
	intercept[wire.Broadcast](s.scenario, nil, nil)
	s.startAll()
	s.openLineAtF(s.c)
	appends := intercept(s.scenario, s.f, nil, hasData)
	s.require(s.isShown(s.f, s.commit(s.c, lineKey)), "f to show a cell of c without a commit")
	s.require(!s.isShown(s.f, s.commit(s.third, lineKey)), "a cell of the third tile to wait for its commit")
	s.remove(appends)
	s.requireConvergence()
}

func TestCellIsForwardedOnlyAfterItsCommit(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.openLineAtF(s.c)
	appends, forwarded := intercept(s.scenario, s.f, nil, hasData), observe(s.scenario, s.f, s.third, hasCells)
	written := s.commit(s.c, lineKey)
	s.require(s.isShown(s.f, written) && !forwarded.hasMatched(), "f to show the cell, and not to forward it")
	s.RunFor(settleTime)
	s.require(!forwarded.hasMatched(), "f not to forward the cell after the abort of its record")
	s.remove(appends)
	s.awaitWrite(s.third, written)
	s.requireConvergence()
}

func TestBroadcastWaitsForItsCommitOnAnOpenStrip(t *testing.T) {
	s := newLine(newScenario(t, makeLineFile("m-f"), 1, nil))
	s.startAll()
	s.checker.StartWatch("c")
	s.openLineAtF(s.c)
	appends, exchanges := intercept(s.scenario, s.f, nil, hasData), intercept[wire.Exchange](s.scenario, nil, s.f)
	written := s.commit(s.c, lineKey)
	s.require(!s.isShown(s.f, written) && appends.hasMatched(), "f to append the broadcast, and not to show it")
	s.deliver(exchanges)
	s.require(s.isShown(s.f, written), "f to show the same cell from an exchange")
	s.remove(appends, exchanges)
	s.requireConvergence()
}

func TestSuccessorSynchronizesWithEveryOpenNeighbour(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	shown, fromThird := s.failOverWithoutShownCell()
	s.requireOutcome(s.checker.SubmitWrite(makeRequest(s.f, lineKey), nil), promise.OutcomeRefused)

	s.remove(fromThird)
	s.awaitWrite(s.f, shown)
	s.require(slices.Contains(s.commit(s.f, lineKey).Supersedes, shown.Version), "the successor's write to supersede the shown cell")
	s.requireConvergence()
}

func TestSealedWideStripShowsNoUncommittedCell(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.openLineAtF(s.c)
	s.RunFor(35 * time.Second)
	appends := intercept(s.scenario, s.f, nil, hasData)
	s.require(!s.isShown(s.f, s.commit(s.c, lineKey)), "a cell to wait for its commit once the idle strip is sealed")
	s.remove(appends)
	s.requireConvergence()
}

// failOverWithoutShownCell gives f a successor that lacks a cell of the third tile, which its predecessor has shown.
func (s line) failOverWithoutShownCell() (shown *promise.Write, fromThird *rule) {
	s.openLineAtF(s.c)
	s.openLineAtF(s.third)
	intercept(s.scenario, s.f, nil, hasData)
	shown = s.commit(s.third, lineKey)
	s.require(s.isShown(s.f, shown), "f to show the cell without a commit")
	fromThird = intercept[wire.Exchange](s.scenario, s.third, nil)
	s.f.Machine.Wipe()
	s.electFor("f", s.b1)
	return shown, fromThird
}

func TestSuccessorAgreesOnlyWithTheCellsThatItsPredecessorShowed(t *testing.T) {
	for _, reader := range []string{"c", "f"} {
		s := startLine(t, "m-f", noLogRewrites)
		shown, fromThird := s.failOverWithoutShownCell()
		s.require(s.awaitRead(s.beginRead(s.GetNode(reader), 200*time.Millisecond)).Status == node.StatusUnsettled, "an unsettled read before the third tile answers")
		read := s.beginRead(s.GetNode(reader), time.Second)
		s.RunFor(10 * time.Millisecond)
		s.deliver(fromThird)
		s.remove(fromThird)
		s.requireAgreed(read, shown)
		s.requireConvergence()
	}
}

func TestOverlapStaysUnsettledWhileAnOpenNeighbourIsUnreachable(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	shown, fromThird := s.failOverWithoutShownCell()
	for _, reader := range []*sim.Node{s.c, s.f} {
		s.require(s.awaitRead(s.beginRead(reader, 2*time.Second)).Status == node.StatusUnsettled, "an unsettled read")
	}
	s.remove(fromThird)
	s.awaitWrite(s.c, shown)
	s.requireAgreed(s.beginRead(s.c, time.Second), shown)
	s.requireConvergence()
}

func TestFailureOfOneMachineSuspendsAgreementOnlyForItsFailovers(t *testing.T) {
	s := startLine(t, "m-c", noLogRewrites)
	s.openLineAtF(s.c)
	s.openLineAtF(s.third)
	intercept(s.scenario, s.f, nil, hasData)
	shown := s.commit(s.c, lineKey)
	s.require(s.isShown(s.f, shown), "f to show the cell without a commit")
	s.f.Machine.LosePower()
	s.requireAgreed(s.checker.ReadOverlap(promise.OverlapQuery{Tile: "third", Overlap: "f-third", Timeout: time.Second}, nil), shown)
	s.requireConvergence()
}

func TestAgreedReadDoesNotGoBackAfterAFailover(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.openLineAtF(s.third)
	intercept(s.scenario, s.f, nil, hasData)
	shown := s.commit(s.third, lineKey)
	s.requireAgreed(s.checker.ReadOverlap(promise.OverlapQuery{Tile: "f", Overlap: "f-third", Timeout: time.Second}, nil), shown)
	intercept[wire.Exchange](s.scenario, s.third, nil)
	s.f.Crash()
	s.electFor("f", s.b1)
	read := s.awaitRead(s.beginRead(s.f, 2*time.Second))
	s.require(read.Status == node.StatusUnsettled, "an unsettled read while the third tile is unreachable")
}

func TestAbortedCellsAreLoggedAgainInSteps(t *testing.T) {
	const keyCount = 40
	s := startLine(t, "m-f", noLogRewrites)
	s.openLineAtF(s.c)
	s.Hooks = sim.Hooks{}
	unchecked := uncheckedScenario{s.scenario}
	// A rule would end the latency that keeps the strip open.
	s.Network.Latency = stripOpeningLatency
	s.Network.Intercept = func(packet *sim.Packet) bool {
		return packet.To == s.f && slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool { return part.MessageType() == wire.TypeAppendAck })
	}
	countCells := func(n *sim.Node) (count int) {
		for index := range keyCount {
			if n.StateMachine().InspectTiles().InspectCell(resolveKey(n, fmt.Sprint(n.Name, "/", lineKey.Strip, "/note/", index))) != "" {
				count++
			}
		}
		return count
	}
	unchecked.commitTexts(textBatch{s.c.Name, lineKey.Strip, 0, keyCount, 6000})
	s.RunFor(500 * time.Millisecond)
	s.require(countCells(s.f) > keyCount/2, "f to show cells before their commit")
	s.RunFor(settleTime)
	s.Network.Intercept = nil
	var peakBytes uint64
	s.waitUntil("the third tile to get the cells", func() bool {
		peakBytes = max(peakBytes, s.f.StateMachine().Summarize().PendingWriteBytes)
		return countCells(s.third) == keyCount
	})
	s.require(peakBytes < 64<<10, fmt.Sprint("under 64 KiB of uncommitted records, but their peak is ", peakBytes))
}
