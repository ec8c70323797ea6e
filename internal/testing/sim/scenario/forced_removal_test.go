package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/abandonment"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const eastLinePath = "east/line/note/k"

// listForcedRemovals returns the second generations that take east, which is on d, e and f, off the strip line.
func listForcedRemovals() map[string]*topology.File {
	return map[string]*topology.File{
		"tile":           makeWestFile(2),
		"membership":     makeWestFile(2, "east@d"),
		"tile and nodes": addOverlaps(makeGroupFile(2, "abc xyz", "west@a", "north@b"), "line", "north-west"),
	}
}

func (s uncheckedScenario) requireRefusedOperation(operation *sim.Operation, expectedParts ...string) {
	s.t.Helper()
	s.waitUntil("the command to end", func() bool { return operation.IsDone })
	s.requireRefusalCode(operation.Err, node.CodeFailedPrecondition)
	for _, part := range expectedParts {
		s.require(strings.Contains(operation.Err.Error(), part), fmt.Sprintf("a refusal with %q, but it is: %v", part, operation.Err))
	}
}

// listAbandonedValues returns the text that each abandoned log of the named nodes shows for path.
func (s uncheckedScenario) listAbandonedValues(letters, path string) (values []string) {
	s.t.Helper()
	for _, n := range s.listNodes(letters) {
		tiles, err := n.ReadAbandonedTiles()
		s.require(err == nil, fmt.Sprint("readable files, but: ", err))
		for _, tile := range tiles {
			index := slices.IndexFunc(tile.Cells, func(c abandonment.Cell) bool {
				return strings.Join([]string{tile.Name, c.Strip, c.Field, c.Key}, "/") == path
			})
			if index >= 0 {
				values = append(values, tile.Cells[index].Siblings[0].Value.Text())
			}
		}
	}
	return values
}

func (s uncheckedScenario) requireAbandonedValue(path, expected string) {
	s.t.Helper()
	values := s.listAbandonedValues("def", path)
	matching := slices.DeleteFunc(slices.Clone(values), func(value string) bool { return value != expected })
	s.require(len(matching) >= 2, fmt.Sprintf("two files with %q for %s, but they have %q", expected, path, values))
}

func (s uncheckedScenario) requireNoAbandonedLogs(letters string) {
	s.t.Helper()
	for _, n := range s.listNodes(letters) {
		tiles, err := n.ReadAbandonedTiles()
		s.require(err == nil && len(tiles) == 0, fmt.Sprintf("no abandoned log at %s, but it has %d and the error %v", n, len(tiles), err))
	}
}

// requireFenced requires that n serves no tile, and names its file.
func (s uncheckedScenario) requireFenced(n *sim.Node) {
	s.t.Helper()
	_, detail := n.StateMachine().State()
	s.require(strings.Contains(detail, abandonment.FilePrefix), fmt.Sprintf("%s to be fenced, but its status is %q", n, detail))
	s.require(!slices.ContainsFunc(n.Local.Tiles, n.StateMachine().IsServing), n.Name+" to serve no tile")
	tiles, err := n.ReadAbandonedTiles()
	s.require(len(tiles) > 0, fmt.Sprintf("%s to have a file of abandoned logs, but the error is %v", n, err))
}

// writeUntilStopped writes path at d, e or f for duration, each time to another key. It returns the acknowledged
// paths, and the time from its call until the last of them.
func (s uncheckedScenario) writeUntilStopped(path string, duration time.Duration) (paths []string, lastDelay time.Duration) {
	start := s.Now()
	for index := 0; s.Now()-start < duration; index++ {
		for _, n := range s.listNodes("def") {
			parts, next := strings.Split(path, "/"), fmt.Sprint(path, n.Name, index)
			if tile := n.Local.TilesByName[parts[0]]; !n.IsRunning() || tile == nil || tile.StripsByName[parts[1]] == nil {
				continue
			}
			key := resolveKey(n, next)
			request := &node.WriteRequest{Tile: key.Strip.Tile, Writes: []node.Write{{Key: key, Value: cell.NewText("late")}}}
			request.Done = func(_ node.WriteResults, err error) {
				if err == nil {
					paths, lastDelay = append(paths, next), s.Now()-start
				}
			}
			n.Submit(func(machine *node.Node) { machine.Write(request) })
		}
		s.RunFor(2 * time.Millisecond)
	}
	return paths, lastDelay
}

func TestWritesAreNotAbandonedUnlessAllTheirMachinesAreDeclaredLost(t *testing.T) {
	for name, file := range listForcedRemovals() {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, makeEastFile(1), 1)
			s.isolate(s.listNodes("def")...)
			s.requireRefusedOperation(s.beginAbandonment(file), `["d" "e" "f"]`, "declare-lost")
			s.awaitOperation(s.DeclareLost("d", "e"))
			s.requireRefusedOperation(s.beginAbandonment(file), `["f"]`, "declare-lost")
			s.writeValue(eastLinePath, cell.NewText("kept"))
			s.Network.Heal()
			s.RunFor(2 * settleTime)
			s.requireShownValue("west/line/note/k", "kept")
			s.require(len(s.State.Losses.Nodes) == 0, "the declarations to end with the machines' return")
			s.requireNoAbandonedLogs("def")
		})
	}
}

func TestMachineThatAnswersIsNeitherDeclaredLostNorAbandoned(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	s.requireRefusedOperation(s.DeclareLost("d"), `node "d"`, "still answers")
	for _, n := range s.listNodes("def") {
		n.Crash()
	}
	s.awaitOperation(s.DeclareLost("d", "e", "f"))
	// Without its reports, the declaration of f stays in force.
	intercept[wire.Report](s.scenario, s.GetNode("f"), nil)
	s.startAndSettle("f")
	s.requireRefusedOperation(s.beginAbandonment(makeWestFile(2)), `node "f" still answers`)
}

func TestWritesOfARunningTileAreNotAbandoned(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	partition := s.cutGossip("d")
	s.writeValue(eastLinePath, cell.NewText("kept"))
	s.requireRefusedOperation(s.beginAbandonment(makeWestFile(2)), "still answer")
	s.remove(partition)
	s.RunFor(settleTime)
	s.awaitOperation(s.beginAbandonment(makeWestFile(2)))
	s.RunFor(settleTime)
	s.requireShownValue("west/line/note/k", "kept")
	s.requireNoAbandonedLogs("abcdef")
}

func TestWritesAreNotAbandonedBeforeTheFinalization(t *testing.T) {
	s := startEastBeforeFinalization(t, "")
	for _, n := range s.listNodes("def") {
		n.Crash()
	}
	s.requireRefusedOperation(s.DeclareLost("d", "e", "f"), "finalize-upgrade")
	s.requireRefusedOperation(s.beginAbandonment(makeWestFile(2)), "finalize-upgrade")
	// Empty replacements let the finalization complete, whichever release the lost machines ran.
	for _, n := range s.listNodes("def") {
		n.Machine.Wipe()
	}
	s.startAndSettle("def")
	s.finalizeUpgrade()
	s.isolate(s.listNodes("def")...)
	// A datagram that is still in flight would count as an answer to the declaration.
	s.RunFor(10 * time.Millisecond)
	s.applyAbandoning(makeWestFile(2))
}

// startEastBeforeFinalization starts makeEastFile at version.Lowest. The nodes of outdatedLetters run the previous release.
func startEastBeforeFinalization(t *testing.T, outdatedLetters string) uncheckedScenario {
	s := uncheckedScenario{newScenario(t, makeEastFile(1), 1, nil)}
	s.Hooks, s.Options.Trace, s.Options.ClusterVersion = sim.Hooks{}, nil, version.Lowest
	for _, n := range s.listNodes("def") {
		n.HasPreviousRelease = strings.Contains(outdatedLetters, n.Name)
	}
	s.startAndSettle("abcdefxyz")
	return s
}

// requireWaitingFinalization requires that the finalization waits for the replicas of east, and cancels it.
func (s uncheckedScenario) requireWaitingFinalization() {
	s.t.Helper()
	operation := s.FinalizeUpgrade()
	s.RunFor(2 * settleTime)
	s.require(!operation.IsDone && strings.Contains(operation.Progress.Detail, `could serve tile "east"`),
		fmt.Sprintf("the finalization to wait for a replica of tile east, but it is %+v", *operation))
	s.requireNoLatch()
	operation.Cancel()
}

// The declaration is false, so the replicas must keep the write that they acknowledge after the removal.
func TestFinalizationDoesNotWaitForUpgradedMachinesThatAreDeclaredLost(t *testing.T) {
	for name, file := range listForcedRemovals() {
		t.Run(name, func(t *testing.T) {
			s := startEastBeforeFinalization(t, "")
			s.isolate(s.listNodes("def")...)
			s.requireWaitingFinalization()
			s.requireRefusedOperation(s.DeclareLost("d", "e", "f"), "finalize-upgrade")
			s.awaitOperation(s.FinalizeUpgrade())
			s.awaitOperation(s.DeclareLost("d", "e", "f"))
			s.awaitOperation(s.beginAbandonment(file))
			s.RunFor(settleTime)
			s.writeValueAt(s.GetNode("d"), eastLinePath, cell.NewText("abandoned"))
			s.Network.Heal()
			_, lastDelay := s.writeUntilStopped(eastLinePath, 8*time.Second)
			s.require(lastDelay < 5*time.Second, fmt.Sprint("the tile to stop at its first contact, but it acknowledged a write after ", lastDelay))
			s.requireAbandonedValue(eastLinePath, "abandoned")
		})
	}
}

// K201: the finalization waited for machines that had last run the previous release, or had not reported to the present controller.
// The declaration is false, so the replicas must keep their write once they run this release.
func TestFinalizationDoesNotWaitForOutdatedMachinesThatAreDeclaredLost(t *testing.T) {
	for name, restartedLetters := range map[string]string{"same controller": "", "later controller": "xyz"} {
		t.Run(name, func(t *testing.T) {
			s := startEastBeforeFinalization(t, "def")
			s.isolate(s.listNodes("def")...)
			s.restartInTurn(restartedLetters)
			s.requireWaitingFinalization()
			s.requireRefusedOperation(s.DeclareLost("d", "e", "f"), "finalize-upgrade")
			s.awaitOperation(s.FinalizeUpgrade())
			s.awaitOperation(s.DeclareLost("d", "e", "f"))
			s.awaitOperation(s.beginAbandonment(makeWestFile(2)))
			s.writeValueAt(s.GetNode("d"), eastLinePath, cell.NewText("abandoned"))
			s.Network.Heal()
			for _, n := range s.listNodes("def") {
				n.Crash()
				n.HasPreviousRelease = false
			}
			s.startAndSettle("def")
			s.RunFor(settleTime)
			s.requireAbandonedValue(eastLinePath, "abandoned")
		})
	}
}

func TestFinalizationIgnoresTheDeclarationOfMachinesThatHaveAnsweredSince(t *testing.T) {
	s := startEastBeforeFinalization(t, "")
	s.isolate(s.listNodes("def")...)
	s.RunFor(settleTime)
	s.requireRefusedOperation(s.DeclareLost("d", "e", "f"), "finalize-upgrade")
	s.Network.Heal()
	s.RunFor(15 * time.Second)
	s.isolate(s.listNodes("def")...)
	s.requireWaitingFinalization()
}

// The declaration is false, and outlasts a restart of the controller's machines.
func TestReturningReplicasStopAndKeepEveryAcknowledgedWrite(t *testing.T) {
	for name, file := range listForcedRemovals() {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, makeEastFile(1), 1)
			s.isolate(s.listNodes("def")...)
			s.awaitOperation(s.DeclareLost("d", "e", "f"))
			s.restartInTurn("xyz")
			s.awaitOperation(s.beginAbandonment(file))
			s.RunFor(settleTime)
			s.writeValueAt(s.GetNode("d"), eastLinePath, cell.NewText("abandoned"))
			s.Network.Heal()
			paths, lastDelay := s.writeUntilStopped(eastLinePath, 8*time.Second)
			s.require(lastDelay < 5*time.Second, fmt.Sprint("the tile to stop at its first contact, but it acknowledged a write after ", lastDelay))
			s.requireAbandonedValue(eastLinePath, "abandoned")
			for _, path := range paths[max(len(paths)-5, 0):] {
				s.requireAbandonedValue(path, "late")
			}
			s.requireShownValue("west/line/note/k", "absent")
			s.requireNoAbandonedLogs("abcxyz")
			if name == "membership" {
				s.writeValue(eastPrivatePath, cell.NewText("served again"))
			}
		})
	}
}

// The returning owner cannot fetch the state, and goes on sending its writes.
func TestPeersRefuseTheCellsOfAnAbandonedTile(t *testing.T) {
	s := startUnchecked(t, makeOverlapsFile(1, "t1-t2", "t1-t3", "t1-t4"), 1)
	s.isolate(s.listNodes("ghi")...)
	s.applyAbandoning(addOverlaps(makeOverlapsFile(2, "t1-t2", "t1-t4"), "other", "t3-t4"))
	for _, n := range s.listNodes("ghi") {
		s.withholdState(n)
	}
	s.Network.Heal()
	s.writeValueAt(s.GetNode("g"), "t3/line/note/k", cell.NewText("abandoned"))
	s.RunFor(settleTime)
	for _, tile := range []string{"t1", "t2", "t4"} {
		s.requireShownValue(tile+"/line/note/k", "absent")
	}
}

// The owner cannot fetch the state, so only the backups' files would lack its write.
func TestBackupThatHasWrittenItsFileAcknowledgesNothingForAnOutdatedOwner(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	s.isolate(s.listNodes("def")...)
	s.applyAbandoning(makeWestFile(2, "east@d"))
	owner := s.GetNode("d")
	s.withholdState(owner)
	elections := s.reserveElection("east", owner)
	s.Network.Heal()
	s.waitUntil("e and f to install the generation", func() bool {
		return s.GetNode("e").Local.Generation == 2 && s.GetNode("f").Local.Generation == 2
	})
	s.RunFor(settleTime)
	_, err := s.tryWriteAt(owner, eastLinePath, cell.NewText("refused"))
	s.require(err != nil, "the write to fail")
	s.remove(elections)
	s.RunFor(settleTime)
	s.writeValue(eastPrivatePath, cell.NewText("served by e and f"))
}

func TestBackupAcknowledgesNothingWhileItsFileIsWritten(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	s.isolate(s.listNodes("def")...)
	s.applyAbandoning(makeWestFile(2))
	s.withholdState(s.GetNode("d"))
	for _, n := range s.listNodes("ef") {
		n.FailsAbandonedLogs = true
	}
	s.Network.Heal()
	s.RunFor(2 * settleTime)
	_, err := s.tryWriteAt(s.GetNode("d"), eastLinePath, cell.NewText("refused"))
	s.require(err != nil, "the write to fail")
}

func TestReplicaKeepsItsLogUntilTheFileIsDurable(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	s.isolate(s.listNodes("def")...)
	s.applyAbandoning(makeWestFile(2))
	s.writeValueAt(s.GetNode("d"), eastLinePath, cell.NewText("abandoned"))
	for _, n := range s.listNodes("def") {
		n.FailsAbandonedLogs = true
	}
	s.Network.Heal()
	s.RunFor(2 * settleTime)
	_, err := s.tryWriteAt(s.GetNode("d"), eastLinePath, cell.NewText("refused"))
	s.require(err != nil, "the frozen tile to refuse the write")
	s.cutAllPower()
	for _, n := range s.listNodes("def") {
		n.FailsAbandonedLogs = false
	}
	s.startAndSettle("abcdefxyz")
	s.RunFor(2 * settleTime)
	s.requireAbandonedValue(eastLinePath, "abandoned")
	s.require(s.countLogHolders("east") == 0, "the replicas to drop the log afterwards")
}

// west keeps the strip, and its machines are lost. east runs, but cannot pass its write on.
func TestRunningTileKeepsTheWritesThatALostNeighbourHasMissed(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	for _, n := range s.listNodes("abc") {
		n.Crash()
	}
	s.writeValue(eastLinePath, cell.NewText("abandoned"))
	s.applyAbandoning(makeWestFile(2))
	s.requireAbandonedValue(eastLinePath, "abandoned")
}

func TestNodesThatRanOnThroughARestoreAreFenced(t *testing.T) {
	for name, groups := range map[string][2]string{
		"members": {"abc def xyz", "abc def xyz"}, "removed": {"abc xyz", "abc xyz"}, "added again": {"abc xyz", "abc def xyz"},
	} {
		t.Run(name, func(t *testing.T) {
			const path = "depot/depot/note/k"
			s := startUnchecked(t, makeDepotFile(), 1)
			images := s.takeImages()
			s.applyFile(makeGroupFile(2, "abc def xyz", "other@a", "depot@d", "discarded@a"))
			s.isolate(s.listNodes("def")...)
			for _, n := range s.listNodes("abcxyz") {
				n.Machine.RollBack(images[n])
			}
			s.startAndSettle("abcxyz")
			s.RunFor(settleTime)
			s.applyAbandoning(makeGroupFile(2, groups[0], "other@a"))
			s.applyFile(makeGroupFile(3, groups[1], "other@a", "depot@b"))
			s.writeValueAt(s.GetNode("d"), path, cell.NewText("abandoned"))
			s.Network.Heal()
			_, lastDelay := s.writeUntilStopped(path, 8*time.Second)
			s.require(lastDelay < 5*time.Second, fmt.Sprint("the tile to stop at its first contact, but it acknowledged a write after ", lastDelay))
			s.requireAbandonedValue(path, "abandoned")
			s.requireFenced(s.GetNode("d"))
			s.isolate(s.listNodes("def")...)
			s.restartInTurn("def")
			paths, _ := s.writeUntilStopped(path, time.Second)
			s.require(len(paths) == 0, "the restarted nodes to acknowledge nothing")
			s.writeValue(path, cell.NewText("successor"))
		})
	}
}

func TestDeclarationFreesTheNameOfARemovedTile(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	s.isolate(s.listNodes("ef")...)
	s.RunFor(settleTime)
	s.applyFile(makeGroupFile(2, "abc def xyz", "other@a"))
	addition := makeGroupFile(3, "abc def xyz", "other@a", "depot@b")
	s.requireRefusedOperation(s.beginAbandonment(addition), `["e" "f"]`, "declare-lost")
	s.applyAbandoning(addition)
	s.writeValue("depot/depot/note/k", cell.NewText("successor"))
}
