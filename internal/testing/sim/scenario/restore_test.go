package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const restoredPath = "first/first/note/key"

func (s uncheckedScenario) takeImages() map[*sim.Node]sim.DiskImage {
	images := map[*sim.Node]sim.DiskImage{}
	for _, n := range s.Nodes {
		images[n] = n.Machine.TakeImage()
	}
	return images
}

func (s uncheckedScenario) restoreImages(images map[*sim.Node]sim.DiskImage) {
	for _, n := range s.Nodes {
		n.Machine.RollBack(images[n])
	}
}

func (s uncheckedScenario) restartInTurn(letters string) {
	for _, n := range s.listNodes(letters) {
		n.Crash()
		s.startAndSettle(n.Name)
		s.RunFor(settleTime)
	}
}

// requireRedundancy requires that every node reports it.
func (s uncheckedScenario) requireRedundancy() {
	s.t.Helper()
	s.RunFor(2 * settleTime)
	for _, n := range s.Nodes {
		s.require(s.takeSurvey(n).IsRedundant, n.Name+" to report redundancy")
	}
}

// The tile is on a, b and c, and c is restored a second time, from a copy of the history that the first restore has discarded.
func TestLaterCopyDoesNotOverwriteARestoredCluster(t *testing.T) {
	for name, test := range map[string]struct {
		continueHistory func(uncheckedScenario)
		isRefused       bool
	}{
		"later epochs":    {func(s uncheckedScenario) { s.restartInTurn("aaaa") }, false},
		"later revisions": {func(s uncheckedScenario) { s.restartInTurn("abcabc") }, true},
		"restarts of the whole cluster": {func(s uncheckedScenario) {
			s.cutAllPower()
			s.startAndSettle("abc")
			s.restartInTurn("aaaa")
		}, true},
	} {
		// The seed decides which history has the higher revision.
		for seed := range uint64(6) {
			restartsAll := seed%2 == 1
			t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
				s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), seed)
				c, images := s.GetNode("c"), s.takeImages()
				test.continueHistory(s)
				s.writeValue(restoredPath, cell.NewText("discarded"))
				s.RunFor(settleTime)
				laterImage := c.Machine.TakeImage()
				s.restoreImages(images)
				s.startAndSettle("abc")
				s.requireRedundancy()
				s.writeValue(restoredPath, cell.NewText("kept"))

				if c.Machine.RollBack(laterImage); restartsAll {
					s.cutAllPower()
				}
				s.startAndSettle("abc")
				s.RunFor(settleTime)
				if !test.isRefused || !restartsAll {
					s.requireShownValue(restoredPath, "kept")
					_, detail := c.StateMachine().State()
					s.require(strings.Contains(detail, "another history") == test.isRefused, fmt.Sprintf("c to be refused: %t, but it reports %q", test.isRefused, detail))
				} else {
					s.require(!s.hasOwner("first"), "the tile to wait for its third replica")
				}
				if test.isRefused {
					c.Machine.Wipe()
					c.Start()
				}
				s.requireRedundancy()
				s.requireShownValue(restoredPath, "kept")
			})
		}
	}
}

func TestCopyFromTheSameBackupRejoinsARestoredCluster(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	c, images := s.GetNode("c"), s.takeImages()
	s.restoreImages(images)
	s.startAndSettle("abc")
	s.writeValue(restoredPath, cell.NewText("kept"))
	c.Machine.RollBack(images[c])
	c.Start()
	s.requireRedundancy()
	s.requireShownValue(restoredPath, "kept")
}

// The cluster state is on x, y and z, whose copies have an earlier revision than the others.
func TestCopiesOfOneMachineAtATimeRestoreTheCluster(t *testing.T) {
	for name, first := range map[string]string{"together": "abcxyz", "later copies last": "xyz", "later copies first": "abc", "after power cuts": "xyz xyz xyz"} {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), 1)
			s.writeValue(restoredPath, cell.NewText("kept"))
			images := s.takeImages()
			s.awaitOperation(s.Control(controller.Command{Drain: "c"}))
			s.awaitOperation(s.Control(controller.Command{Undrain: "c"}))
			s.RunFor(settleTime)
			for _, n := range s.listNodes("abc") {
				images[n] = n.Machine.TakeImage()
			}
			s.restoreImages(images)
			for letters := range strings.FieldsSeq(first) {
				s.cutAllPower()
				s.startAndSettle(letters)
			}
			s.StartAll()
			s.requireRedundancy()
			s.requireShownValue(restoredPath, "kept")
			s.applyFile(makeGroupFile(2, "abc xyz", "first@a", "added@b"))
			s.require(!slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Local.Generation != 2 }), "every node to have generation 2")
		})
	}
}

func TestReplicaThatADiscardedHistoryHasPlacedIsDropped(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "first@a"), 1)
	d, images := s.GetNode("d"), s.takeImages()
	s.awaitOperation(s.beginTileMove("first", "d"))
	s.RunFor(settleTime)
	images[d] = d.Machine.TakeImage()
	s.restoreImages(images)
	s.startAndSettle("abcefxyz")
	s.writeValue(restoredPath, cell.NewText("kept"))
	d.Start()
	s.requireRedundancy()
	s.requireShownValue(restoredPath, "kept")
}

// restoreAllButOne undoes the removal of the tile on a, b and c, except that d keeps its later directory.
func restoreAllButOne(t *testing.T, restartsAfterBackup bool) uncheckedScenario {
	t.Helper()
	s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "first@a", "other@x"), 1)
	s.writeValue(restoredPath, cell.NewText("kept"))
	images := s.takeImages()
	if restartsAfterBackup {
		s.cutAllPower()
		s.startAndSettle("abcdefxyz")
	}
	s.applyFile(makeGroupFile(2, "abc def xyz", "other@x"))
	images[s.GetNode("d")] = s.GetNode("d").Machine.TakeImage()
	s.restoreImages(images)
	if !restartsAfterBackup {
		// Each replica of the cluster state installs the later topology before it can be elected.
		s.startAndSettle("abcdef")
		for _, n := range s.listNodes("xyz") {
			n.Start()
			s.waitUntil(n.Name+" to install generation 2", func() bool { return n.Local.Revision != 0 && n.Local.Generation == 2 })
			s.RunFor(settleTime)
			n.Crash()
		}
	}
	s.startAndSettle("abcdefxy")
	s.startAndSettle("z")
	s.RunFor(5 * settleTime)
	return s
}

func TestDirectoryThatWasNotRestoredIsRefused(t *testing.T) {
	s := restoreAllButOne(t, true)
	s.requireRefusedHistory("d")
	s.requireRecoveryAfterWipe("d", "kept")
}

func TestControllerRefusesALaterTopologyThanItsLog(t *testing.T) {
	s := restoreAllButOne(t, false)
	s.require(!slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return s.takeSurvey(n).IsRedundant }), "no node to report redundancy")
	s.Options.Configure = withoutBalancing(func(config *node.Config) { config.TrustLocalDisk = true })
	s.cutAllPower()
	s.StartAll()
	s.requireRedundancy()
}

// The coordinator west never reports to the controller that removes its overlap.
func TestVersionsOfARemovedOverlapAreRetiredAfterManyRestarts(t *testing.T) {
	s := startUnchecked(t, addOverlaps(makeGroupFile(1, "abc def xyz", "west@a", "east@d"), "border", "west-east"), 1)
	for range 20 {
		s.cutAllPower()
		s.startAndSettle("abcdefxyz")
	}
	ownerEpoch := s.GetOwner("west").GetOwnerEpoch("west")
	s.cutAllPower()
	s.startAndSettle("defxyz")
	s.applyAbandoning(makeGroupFile(2, "abc def xyz", "west@a", "east@d"))
	offset := s.State.Document.OwnerEpochOffset
	s.require(offset > ownerEpoch, fmt.Sprintf("later overlaps to begin above the owner epoch %d, but their offset is %d", ownerEpoch, offset))
}

// exceedEpochLimit restarts the coordinator west 20 times without a controller, and returns the highest agreed version.
func exceedEpochLimit(t *testing.T, tiles ...string) (s uncheckedScenario, highestVersion uint64) {
	t.Helper()
	s = startUnchecked(t, addOverlaps(makeGroupFile(1, "abc def xyz", tiles...), "border", "west-east"), 1)
	for index := range 20 {
		for _, n := range s.listNodes("abcxyz") {
			n.Crash()
		}
		s.startAndSettle("abc")
		result := s.readOverlap("west", "west-east")
		s.require(result.Version != 0 || index >= 15, fmt.Sprintf("agreement after restart %d", index))
		highestVersion = max(highestVersion, result.Version)
	}
	return s, highestVersion
}

func TestReusedOverlapNameExceedsTheVersionsOfRestartsWithoutAController(t *testing.T) {
	tiles := []string{"west@a", "east@d", "north@x"}
	s, highestVersion := exceedEpochLimit(t, tiles...)
	s.cutAllPower()
	s.startAndSettle("defxyz")
	s.applyAbandoning(makeGroupFile(2, "abc def xyz", tiles...))
	file := addOverlaps(makeGroupFile(3, "abc def xyz", tiles...), "bridge", "north-east")
	file.Overlaps[0].Name = "west-east"
	s.applyAbandoning(file)
	version := s.readOverlap("north", "west-east").Version
	s.require(version > highestVersion, fmt.Sprintf("a version above %d, but it is %d", highestVersion, version))
}

func TestControllerRaisesTheOwnerEpochLimit(t *testing.T) {
	s, highestVersion := exceedEpochLimit(t, "west@a", "east@d")
	s.writeValue("west/border/note/key", cell.NewText("kept"))
	s.RunFor(settleTime)
	s.requireShownValue("east/border/note/key", "kept")
	s.startAndSettle("xyz")
	s.RunFor(settleTime)
	s.require(s.readOverlap("east", "west-east").Version > highestVersion, "agreement once a controller runs")
}
