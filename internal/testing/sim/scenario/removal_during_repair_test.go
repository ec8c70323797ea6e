package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The replacement of f is still copying the log. f counts as a holder until its release, within 1 s of the start of the repair.
func TestRemovalDuringARepairReservesNoName(t *testing.T) {
	for _, delay := range []time.Duration{0, 10 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			s := startUnchecked(t, makeDepotFile(), 1)
			s.Options.Configure = withoutBalancing(func(config *node.Config) { config.GossipBytesPerSecond = 100_000 })
			s.restartInTurn("def")
			random := rand.New(rand.NewPCG(1, 1))
			for index := range 1000 {
				s.writeValue(fmt.Sprint("depot/depot/note/k", index), cell.NewText(fmt.Sprint(random.Perm(250))))
			}
			s.GetNode("f").Crash()
			isRepairing := func() bool { return s.State.Find(s.GetTileID("depot")).RemovalRevision != 0 }
			s.require(s.RunUntil(2*time.Minute, isRepairing), "the repair to begin")
			s.RunFor(delay)
			s.require(isRepairing(), "f not to be released yet")
			s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
			s.applyFile(makeGroupFile(3, "abc def xyz", "other@a", "depot@b"))
			s.writeValue("depot/depot/note/k", cell.NewText("kept"))
		})
	}
}

// K144: x, which no header lists yet, counted as paired with f.
func TestRemovalDuringAMoveReservesNoName(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	tile, target := s.GetTileID("depot"), s.GetNode("x")
	intercept[wire.Append](s.scenario, nil, target)
	move := s.beginTileMove("depot", target.Name)
	s.waitUntil("a replica on x", func() bool { return target.Local.IsPlaced(tile) })
	move.Cancel()
	s.GetNode("f").Crash()
	s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
	s.applyFile(makeGroupFile(3, "abc def xyz", "other@a", "depot@b"))
	s.writeValue("depot/depot/note/k", cell.NewText("kept"))
}

// x fetches its placement again after it has returned on an old copy, and so cannot know that its own disk is one of two voters.
func TestNameStaysReservedIfAnOldCopyReplaysItsPlacement(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	target := s.GetNode("a")
	image := target.Machine.TakeImage()
	s.awaitOperation(s.beginTileMove("depot", target.Name))
	s.RunFor(settleTime)
	others := slices.DeleteFunc(s.ListReplicas("depot"), func(n *sim.Node) bool { return n == target })
	s.isolate(others[0])
	s.RunFor(2 * settleTime)
	others[1].Crash()
	target.Machine.RollBack(image)
	s.Network.Heal()
	s.startAndSettle(target.Name)
	s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
	addition := s.beginApply(makeGroupFile(3, "abc def xyz", "other@a", "depot@b"))
	s.RunFor(stepTimeout)
	s.require(!addition.IsDone, "the name to stay reserved")
	s.require(slices.Contains(s.State.RemovedTiles[0].Holders, target.ID), "the old copy to remain a holder")
}

// The log of the added tile waits for d, which never starts. Without a header, e and f cannot rule out that they are paired with it.
func TestTileThatHasNeverServedReservesNoName(t *testing.T) {
	s := startUncheckedWithConfig(t, makeGroupFile(1, "abc", "first@a"), 1, func(config *node.Config) { config.RepairDelay = time.Hour })
	queries := intercept[wire.Query](s.scenario, nil, nil)
	addition := s.beginApply(makeGroupFile(2, "abc def", "first@a", "added@d"))
	s.GetNode("d").Crash()
	s.awaitOperation(addition)
	s.RunFor(time.Second)
	s.require(s.State.Find(s.GetTileID("added")).IsNew, "the added tile to have no log")
	s.remove(queries)
	s.awaitOperation(s.beginApply(makeGroupFile(3, "abc def", "first@a")))
	s.RunFor(settleTime)
	s.awaitOperation(s.beginApply(makeGroupFile(4, "abc def", "first@a", "added@a")))
	s.RunFor(settleTime)
	s.writeValue(addedTilePath, cell.NewText("v"))
}
