package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const depotPath = "depot/depot/note/k"

func startDepot(t *testing.T) (s uncheckedScenario, a, b, c *sim.Node) {
	t.Helper()
	s = startUnchecked(t, makeGroupFile(1, "abcde xyz", "depot@a"), 1)
	return s, s.GetNode("a"), s.GetNode("b"), s.GetNode("c")
}

// b is wiped, and stays unreachable, so it stores no minimum epoch. An old disk of a lists only a and b as voters.
func TestDiskFaultAfterRestoredRedundancyLosesNoWrite(t *testing.T) {
	for name, restartCount := range map[string]int{"second owner": 0, "second owner overwrites the log": 6} {
		t.Run(name, func(t *testing.T) {
			s, a, b, c := startDepot(t)
			s.writeValue(depotPath, cell.NewText("old"))
			// The image is taken during an ordinary restart of c.
			c.Leave(nil)
			s.RunFor(time.Second)
			image := a.Machine.TakeImage()
			c.Start()
			s.RunFor(settleTime)

			b.Machine.Wipe()
			s.isolate(b)
			b.Start()
			s.RunFor(2 * time.Minute)
			s.writeValue(depotPath, cell.NewText("kept"))
			s.RunFor(settleTime)
			s.require(s.isRedundancyRestored(b), "`sheaf status` to report that redundancy is restored")

			a.Machine.RollBack(image)
			s.isolate(a, b)
			a.Start()
			s.RunFor(settleTime)
			if result, err := s.tryReadAt(a, depotPath); err == nil && restartCount == 0 {
				_, writeError := s.tryWriteAt(a, "depot/depot/note/other", cell.NewText("v"))
				s.require(formatShownValue(result.Cells[0]) == "kept", fmt.Sprintf("a refusal or \"kept\", but a shows %q (settled %t), and a write there returns the error %v",
					formatShownValue(result.Cells[0]), result.Cells[0].IsSettled, writeError))
			}
			for range restartCount {
				b.Crash()
				b.Start()
				s.RunFor(time.Second)
			}
			s.Network.Heal()
			s.RunFor(5 * settleTime)
			s.requireShownValue(depotPath, "kept")
		})
	}
}

// The declaration is false: a returns with its disk, on which a and the wiped b are the voters.
func TestDeclaredNodeDoesNotVoteAgain(t *testing.T) {
	s, a, b, c := startDepot(t)
	s.writeValue(depotPath, cell.NewText("old"))
	c.Crash()
	s.RunFor(2 * settleTime)
	a.Machine.LosePower()
	c.Start()
	s.RunFor(settleTime)
	declareLost(a, s.Nodes...)
	s.RunFor(2 * time.Minute)
	s.writeValue(depotPath, cell.NewText("kept"))
	s.RunFor(settleTime)
	s.require(s.isRedundancyRestored(a), "`sheaf status` to report that redundancy is restored")

	b.Machine.Wipe()
	s.isolate(a, b)
	s.StartAll()
	s.RunFor(settleTime)
	if result, err := s.tryReadAt(a, depotPath); err == nil {
		s.require(formatShownValue(result.Cells[0]) == "kept", fmt.Sprintf("a refusal or \"kept\", but a shows %q (settled %t)", formatShownValue(result.Cells[0]), result.Cells[0].IsSettled))
	}
}

// b holds the whole log and is the only other voter, but is no longer placed.
func TestDeclarationElectsWhenOtherVoterIsNotPlaced(t *testing.T) {
	s, a, b, c := startDepot(t)
	s.writeValue(depotPath, cell.NewText("kept"))
	slowCopy := intercept[wire.Append](s.scenario, a, s.GetNode("d"))
	s.beginTileMove("depot", "d")
	s.waitUntil("the controller to replace b", func() bool { return !slices.Contains(s.ListReplicas("depot"), b) })
	c.Leave(nil)
	s.RunFor(time.Second)
	a.Machine.LosePower()
	s.remove(slowCopy)
	c.Start()
	s.RunFor(settleTime)
	declareLost(a, s.Nodes...)
	s.RunFor(stallTimeout)
	hasOwner, detail := s.hasOwner("depot"), s.describeWait(c, "depot")
	a.Machine.Wipe()
	a.Start()
	s.RunFor(5 * settleTime)
	s.requireShownValue(depotPath, "kept")
	s.require(hasOwner, "an owner after declare-lost, but until a started on an empty disk, c reported: "+detail)
}

// The only fault is the loss of the owner's machine, just after it has sent the header of a change of voters.
func TestTileSurvivesOneFailureWhileBalancerMovesIt(t *testing.T) {
	var tiles []string
	for index := range 12 {
		tiles = append(tiles, fmt.Sprintf("t%d@%c", index, "abc"[index%3]))
	}
	s := uncheckedScenario{newScenario(t, makeGroupFile(1, "abc xyz", tiles...), 1, nil)}
	s.Hooks, s.Options.Trace, s.Options.Configure = sim.Hooks{}, nil, nil
	removal := observe(s.scenario, nil, nil, func(m *wire.Append) bool { return m.Header.IsChanging() })
	s.StartAll()
	s.require(s.RunUntil(stallTimeout, removal.hasMatched), "the balancer to move a tile")
	failed := removal.packets[0].From
	tile := s.Topology.RoutesByID[removal.packets[0].DecodeMessage().(*wire.Append).Tile].Tile
	s.RunFor(2 * time.Millisecond)
	failed.Machine.LosePower()
	s.RunFor(stallTimeout)
	s.require(s.hasOwner(tile), fmt.Sprintf("an owner of tile %s, whose log is on %d running nodes", tile, s.countLogHolders(tile)))
}

// The owner does not learn that c is being removed, and makes it a voter again.
func TestRemovedNodeIsNotTheOnlyOtherVoter(t *testing.T) {
	s, a, b, c := startDepot(t)
	c.Crash()
	s.RunFor(3 * settleTime)
	s.isolate(a, b, c)
	s.beginApply(makeGroupFile(2, "abde xyz", "depot@a"))
	s.RunFor(settleTime)
	c.Start()
	s.RunFor(settleTime)
	b.Leave(nil)
	s.RunFor(settleTime)
	s.writeValue(depotPath, cell.NewText("kept"))
	s.Network.Heal()
	s.RunFor(5 * settleTime)
	b.Start()
	s.RunFor(settleTime)
	declareLost(c, s.Nodes...)
	s.RunFor(stallTimeout)
	_, err := s.tryWriteAt(s.GetOwner("depot"), depotPath, cell.NewText("later"))
	s.require(err == nil, fmt.Sprintf("a writable tile while its replicas %v all run, but c is removed (%t) and the write returns: %v", s.ListReplicas("depot"), c.IsRemoved, err))
}
