package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// beginFinalizationWithoutWriter returns a command that waits, because t1 has written and then lost its links to t2 and t3.
func beginFinalizationWithoutWriter(t *testing.T) (junction, *sim.Operation) {
	s := startJunction(t, makeThreeTileFile(1), version.Lowest, nil)
	s.commitKeys("t1", "line", "earlier", 2)
	s.RunFor(time.Second)
	s.Network.Block(s.listNodes("abc"), s.listNodes("defghi"))
	s.Network.Block(s.listNodes("defghi"), s.listNodes("abc"))
	operation := s.FinalizeUpgrade()
	s.RunFor(time.Minute)
	s.require(!operation.IsDone && strings.Contains(operation.Progress.Detail, "to hear from every writer"),
		fmt.Sprintf("the command to wait for the proofs, but it is %+v", *operation))
	return s, operation
}

// K266: t2-t3 was agreed on the part.
func TestPartOfARequestIsNotAgreedBeforeTheFinalization(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Lowest, useScarceBudgets)
	s.checker.StartWatch("t2")
	s.checker.StartWatch("t3")
	s.requireAgreedCount(0)
	s.cutOffFirstTile()
	s.requireGap()
	s.failOver()
	s.requireGap()
	s.requireConvergence()
	s.finalizeUpgrade()
	s.requireAgreedCount(partedKeyCount)
}

// K266: the reply to a round that preceded both writes has only the second, from its broadcast.
func TestOwnWriteIsNotAgreedWithoutAnEarlierOneBeforeTheFinalization(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Lowest, nil)
	s.requireAgreedCount(0)
	reader, neighbour := s.GetNode("g"), s.GetNode("d")
	round := intercept[wire.Exchange](s.scenario, reader, neighbour)
	read := s.checker.ReadOverlap(promise.OverlapQuery{Tile: "t3", Overlap: "t2-t3", Timeout: time.Second}, nil)
	s.waitUntil("the round to leave", round.hasMatched)
	request := round.packets[0]
	lost := intercept(s.scenario, reader, nil, isBroadcastOfWrites)
	s.commitKeys("t3", "line", "first", 1)
	s.waitUntil("the first broadcast to be lost", lost.hasMatched)
	s.remove(lost)
	s.commitKeys("t3", "line", "second", 1)
	s.waitUntil("t2 to learn a write", func() bool { return s.countCells("t2") > 0 })
	s.require(s.countCells("t2") == 1, "t2 to lack the first write")
	s.Network.Deliver(request)
	s.require(s.awaitRead(read).Status != node.StatusAgreed, "an unsettled read")
}

// K206: t2-t3 was unsettled from the finalization until t1 returned.
func TestFinalizationWaitsForTheProofsOfEarlierWrites(t *testing.T) {
	s, operation := beginFinalizationWithoutWriter(t)
	s.requireGap()
	s.failOver()
	s.requireGap()
	s.Network.Heal()
	s.awaitOperation(operation)
	s.isolate(s.listNodes("abc")...)
	s.failOver()
	s.requireAgreedCount(2)
}

func TestInterruptedFinalizationWaitsForTheProofsToo(t *testing.T) {
	s, operation := beginFinalizationWithoutWriter(t)
	operation.Cancel()
	s.RunFor(time.Minute)
	s.require(s.State.ClusterVersion == version.Lowest, "the cluster version to stay")
	s.Network.Heal()
	s.awaitVersion(version.Highest)
}

func TestFinalizationGoesOnWithoutTheProofsOfATileThatIsDeclaredLost(t *testing.T) {
	s, operation := beginFinalizationWithoutWriter(t)
	for _, n := range s.listNodes("abc") {
		n.Crash()
	}
	s.RunFor(time.Minute)
	s.require(!operation.IsDone, "the command to wait for the machines of t1")
	s.requireRefusedOperation(s.DeclareLost("a", "b", "c"), "finalize-upgrade")
	s.RunFor(10 * time.Second)
	s.awaitOperation(operation)
	s.requireGap()
	s.applyAbandoning(addOverlaps(makeGroupFile(2, "abc def ghi jkl xyz", "t2@d", "t3@g"), "line", "t2-t3"))
	s.requireAgreedCount(2)
}

// K206: each restored tile had to send a mark before the others agreed.
func TestRestoredStripIsAgreedWithoutHearingFromItsWriter(t *testing.T) {
	source := startJunction(t, makeThreeTileFile(1), version.Highest, nil)
	source.commitKeys("t1", "line", "saved", 2)
	saved := source.saveCluster()
	s := junction{uncheckedScenario{newScenario(t, makeThreeTileFile(1), 2, nil)}}
	s.checker.ExpectRestore(saved.source, saved.checker)
	s.startAll()
	for _, n := range s.listNodes("abc") {
		intercept[wire.Exchange](s.scenario, n, nil)
	}
	s.require(s.restoreWithHook(saved, nil) == nil, "the restore to succeed")
	s.RunFor(settleTime)
	s.require(slices.ContainsFunc(s.rules, (*rule).hasMatched), "the exchanges of t1 to be lost")
	s.requireAgreedCount(2)
}
