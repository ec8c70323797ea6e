package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const placedTileCount = 9

// makeOneOwnerFile puts placedTileCount tiles on owner.
func makeOneOwnerFile(generation uint64, groups, owner string) *topology.File {
	var tiles []string
	for index := range placedTileCount {
		tiles = append(tiles, fmt.Sprintf("t%d@%s", index, owner))
	}
	return makeGroupFile(generation, groups, tiles...)
}

// ampleMemoryBytes is a limit that no scenario reaches. An owner without any limit announces no sizes.
const ampleMemoryBytes = 256 << 20

func startWithMemory(t *testing.T, file *topology.File) uncheckedScenario {
	t.Helper()
	return startUncheckedWithConfig(t, file, 1, func(config *node.Config) { config.MemoryLimitBytes = ampleMemoryBytes })
}

func (s uncheckedScenario) hasActivity(detail string) bool {
	operation := s.Control(controller.Command{})
	s.awaitOperation(operation)
	return slices.ContainsFunc(operation.Progress.Activities, func(a controller.Activity) bool { return strings.Contains(a.Detail, detail) })
}

func (s uncheckedScenario) requireActivity(detail string) {
	s.t.Helper()
	s.require(s.hasActivity(detail), fmt.Sprintf("an activity of the controller with %q", detail))
}

// setMemoryExhausted leaves most of the replica share free.
func (s uncheckedScenario) setMemoryExhausted(letters string, isExhausted bool) {
	for _, n := range s.listNodes(letters) {
		if isExhausted {
			n.SetFreeMemory(-n.StateMachine().CountMemory() / 64)
		} else {
			n.SetMemoryLimit(ampleMemoryBytes)
		}
	}
	s.RunFor(settleTime)
}

func (s uncheckedScenario) writePlacedTiles() {
	s.t.Helper()
	for index := range placedTileCount {
		s.writeValue(fmt.Sprintf("t%d/t%[1]d/note/k", index), cell.NewText("written"))
	}
}

func TestBalancerMovesNoTileToANodeAtItsMemoryLimit(t *testing.T) {
	s := uncheckedScenario{newScenario(t, makeOneOwnerFile(1, "abc", "a"), 1, func(config *node.Config) { config.DisableBalancing = false })}
	s.StartAll()
	s.RunFor(settleTime)
	countTiles := func(name string) (count int) {
		for index := range placedTileCount {
			if isOwner(s.GetNode(name), fmt.Sprint("t", index)) {
				count++
			}
		}
		return count
	}
	s.setMemoryExhausted("b", true)
	s.RunFor(time.Minute)
	s.require(countTiles("b") == 0 && countTiles("c") == placedTileCount/2, "the other two nodes to share the tiles")
	s.setMemoryExhausted("b", false)
	s.RunFor(time.Minute)
	s.require(countTiles("b") > 0, "the node to get tiles once it has memory")
}

func TestHandoverAvoidsABackupAtItsMemoryLimit(t *testing.T) {
	for name, vacateOwner := range map[string]func(uncheckedScenario){
		"drain":    func(s uncheckedScenario) { s.awaitOperation(s.Control(controller.Command{Drain: "a"})) },
		"shutdown": func(s uncheckedScenario) { s.GetNode("a").Leave(func() {}) },
		"removal":  func(s uncheckedScenario) { s.applyFile(makeOneOwnerFile(2, "bcxyz", "x")) },
	} {
		for _, backup := range []string{"b", "c"} {
			t.Run(name+", "+backup, func(t *testing.T) {
				s := startUnchecked(t, makeOneOwnerFile(1, "abc xyz", "a"), 1)
				s.setMemoryExhausted(backup, true)
				vacateOwner(s)
				s.RunFor(settleTime)
				s.writePlacedTiles()
			})
		}
	}
}

func TestDrainAndMoveWaitForANodeWithMemory(t *testing.T) {
	s := startUnchecked(t, makeOneOwnerFile(1, "abc", "a"), 1)
	s.setMemoryExhausted("bc", true)
	drain, move := s.Control(controller.Command{Drain: "a"}), s.beginTileMove("t0", "b")
	s.RunFor(10 * time.Second)
	s.requireWait(drain, "memory limit")
	s.requireWait(move, "memory limit")
	s.writePlacedTiles()
	s.setMemoryExhausted("b", false)
	s.awaitOperation(drain)
	s.awaitOperation(move)
}

func TestTileReturnsToItsPreferredNodeOnlyOnceThatHasMemory(t *testing.T) {
	s := startUnchecked(t, makeOneOwnerFile(1, "abc", "a"), 1)
	s.awaitOperation(s.Control(controller.Command{Drain: "a"}))
	s.setMemoryExhausted("a", true)
	s.awaitOperation(s.Control(controller.Command{Undrain: "a"}))
	s.RunFor(10 * time.Second)
	s.writePlacedTiles()
	s.setMemoryExhausted("a", false)
	s.waitUntil("the tile to return", func() bool { return isOwner(s.GetNode("a"), "t0") })
}
