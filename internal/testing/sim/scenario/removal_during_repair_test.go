package scenario

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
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
