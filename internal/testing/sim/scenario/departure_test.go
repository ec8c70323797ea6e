package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// makeLineOfTiles has the first tileCount of four tiles, each in a group of its own, and the first memberCount on a line.
func makeLineOfTiles(generation uint64, tileCount, memberCount int) *topology.File {
	file := makeGroupFile(generation, "abc def ghi jkl xyz", []string{"t1@a", "t2@d", "t3@g", "t4@j"}[:tileCount]...)
	return addOverlaps(file, "line", []string{"t1-t2", "t2-t3", "t3-t4"}[:memberCount-1]...)
}

// declareUnreachableMachinesLost declares those that are down, or that the controller cannot reach.
func (s uncheckedScenario) declareUnreachableMachinesLost() {
	s.t.Helper()
	var machines []string
	for _, peer := range s.Topology.Nodes {
		if n := s.GetNodeByID(peer.ID); !n.IsRunning() || s.Network.IsBlocked(s.GetController(), n) {
			machines = append(machines, peer.Machine)
		}
	}
	s.awaitOperation(s.DeclareLost(machines...))
}

func (s uncheckedScenario) beginAbandonment(file *topology.File) *sim.Operation {
	s.t.Helper()
	operation, err := s.ApplyWith(s.compile(file), clusterstate.Permissions{DeletesData: true, AbandonsWrites: true})
	s.require(err == nil, fmt.Sprint("a valid change, but: ", err))
	return operation
}

func (s uncheckedScenario) applyAbandoning(file *topology.File) {
	s.t.Helper()
	s.declareUnreachableMachinesLost()
	operation := s.beginAbandonment(file)
	s.RunFor(15 * time.Second)
	s.awaitOperation(operation)
}

// applyAbandoningRunningNodes is applyAbandoning after a false declaration: the named nodes run, and only the controller hears nothing from them.
func (s uncheckedScenario) applyAbandoningRunningNodes(letters string, file *topology.File) {
	s.t.Helper()
	silence := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
		return packet.To == s.GetController() && slices.Contains(s.listNodes(letters), packet.From)
	}}
	s.rules = append(s.rules, silence)
	s.awaitOperation(s.Control(controller.Command{Declaration: &controller.Declaration{Machines: strings.Split(letters, "")}}))
	s.applyAbandoning(file)
	s.remove(silence)
}

func (s uncheckedScenario) requireRefusedWrite(path string) {
	s.t.Helper()
	_, err := s.tryWriteAt(s.getOwnerOfPath(path), path, cell.NewText("refused"))
	s.require(err != nil, "a refusal of the write of "+path)
}

func TestRemovedTilesLeaveTheirWrites(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 4, 4), 1)
	s.writeValue("t1/line/note/signal", cell.NewText("green"))
	s.RunFor(settleTime)
	exchanges, broadcasts := intercept(s.scenario, s.GetNode("j"), nil, hasCells), intercept[wire.Broadcast](s.scenario, nil, nil)
	s.writeValue("t4/line/note/signal", cell.NewText("red"))
	removal := s.beginApply(makeLineOfTiles(2, 2, 2))
	s.RunFor(time.Minute)
	s.require(!removal.IsDone, "the removal to wait for the write of t4")
	s.requireRefusedWrite("t4/line/note/late")
	s.writeValue("t4/t4/note/private", cell.NewText("accepted"))
	s.remove(exchanges)
	s.awaitOperation(removal)
	s.RunFor(settleTime)
	s.remove(broadcasts)
	s.requireShownValue("t1/line/note/signal", "red")
	c := s.readKey("t1/line/note/signal").Cells[0]
	s.require(c.Strip.AppendSiblings(nil, c.Field, c.Register)[0].Origin == "t4", "the version to name the removed tile")
}

// The backlog takes many messages, and the first of them already says that the tile has stopped.
func TestRemovalWaitsForTheWholeBacklog(t *testing.T) {
	const keyCount = 100
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	intercept[wire.Broadcast](s.scenario, nil, nil)
	isPartialWithFinalBound := func(m *wire.Exchange) bool {
		return m.IsPartial && slices.ContainsFunc(m.Bounds, func(bound wire.Bound) bool { return bound.DepartureRevision != 0 })
	}
	exchanges := intercept(s.scenario, s.GetNode("g"), nil, func(m *wire.Exchange) bool { return !isPartialWithFinalBound(m) })
	// No rule decodes a message that is compressed or fragmented.
	largeMessages := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
		isLarge := packet.MessageType() == wire.TypeFragment || packet.MessageType() == wire.TypeCompressed
		return isLarge && packet.From == s.GetNode("g") && packet.To == s.GetNode("d")
	}}
	s.rules = append(s.rules, largeMessages)
	partialBounds := observe(s.scenario, s.GetNode("g"), s.GetNode("d"), isPartialWithFinalBound)
	for index := range keyCount {
		s.writeValue(fmt.Sprint("t3/line/note/", index), cell.NewText(strings.Repeat("v", 500)))
	}
	removal := s.beginApply(makeLineOfTiles(2, 2, 2))
	s.RunFor(5 * settleTime)
	s.require(partialBounds.hasMatched(), "t2 to receive a final bound with only a part of the backlog")
	s.require(!removal.IsDone, "the removal to wait for the rest of the backlog")
	s.remove(exchanges, largeMessages)
	s.awaitOperation(removal)
	s.RunFor(settleTime)
	for index := range keyCount {
		s.requireShownValue(fmt.Sprint("t1/line/note/", index), strings.Repeat("v", 500))
	}
}

// A cell of a two-tile strip is shown before it is logged, and cold backups log it only with the seal.
func TestRemainingTileLogsTheCellsOfRemovedNeighbour(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 2, 2), 1)
	owner := s.restartWithColdBackups("a", "t1")
	s.writeValue("t2/line/note/opens_the_strip", cell.NewText("v"))
	s.RunFor(settleTime)
	s.writeValue("t2/line/note/k", cell.NewText("kept"))
	next := makeLineOfTiles(2, 1, 1)
	next.Tiles[0].PrivateStrips = []string{"t1", "line"}
	s.beginApply(next)
	s.waitUntil("generation 2 to commit", func() bool { return s.State.Document.Generation == 2 })
	owner.Crash()
	s.RunFor(settleTime)
	s.requireShownValue("t1/line/note/k", "kept")
}

// The generation ends the departure, while the tile is still served with its old definition.
func TestLeavingTileRefusesWritesUntilItHasTheNewDefinition(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	s.Options.TaskLatency = sim.Latency{Min: cityCompileTime, Max: cityCompileTime}
	s.beginApply(makeLineOfTiles(2, 3, 2))
	s.waitUntil("the owner of t3 to install generation 2", func() bool { return s.GetNode("g").Local.Generation == 2 })
	s.requireRefusedWrite("t3/line/note/late")
}

func TestRemovalOfUnreachableTileWaitsUnlessItsWritesAreAbandoned(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	s.writeValue("t3/line/note/k", cell.NewText("spread"))
	s.RunFor(settleTime)
	s.isolate(s.listNodes("ghi")...)
	removal := s.beginApply(makeLineOfTiles(2, 2, 2))
	s.RunFor(stallTimeout)
	s.require(!removal.IsDone && strings.Contains(removal.Progress.Detail, `"t3"`), "the removal to wait for t3, but it reports: "+removal.Progress.Detail)
	s.writeValue("t2/line/note/other", cell.NewText("v"))
	removal.Cancel()
	s.applyAbandoning(makeLineOfTiles(2, 2, 2))
	s.requireShownValue("t1/line/note/k", "spread")
}

func TestPresentGenerationCancelsDeparture(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	s.isolate(s.listNodes("def")...)
	removal := s.beginApply(makeLineOfTiles(2, 2, 2))
	s.RunFor(settleTime)
	s.requireRefusedWrite("t3/line/note/k")
	removal.Cancel()
	s.applyFile(makeLineOfTiles(1, 3, 3))
	s.writeValue("t3/line/note/k", cell.NewText("v"))
}

func TestInterruptedCommandEndsDeparture(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	s.isolate(s.listNodes("def")...)
	removal := s.beginApply(makeLineOfTiles(2, 2, 2))
	s.RunFor(settleTime)
	revision := s.State.DepartureRevision
	s.RunFor(time.Minute)
	s.require(revision != 0 && s.State.DepartureRevision == revision, "one departure while the command is repeated")
	removal.Cancel()
	s.RunFor(7 * time.Second)
	s.writeValue("t3/line/note/k", cell.NewText("v"))
}

func TestValuesOfFormerMemberMoveWithItsNearestMember(t *testing.T) {
	// A tile's value plus an overlap's offset is the value of the tile before it.
	makeCalibratedFile := func(generation uint64, offsets ...int64) *topology.File {
		file := makeLineOfTiles(generation, len(offsets)+1, len(offsets)+1)
		for index, offset := range offsets {
			file.Overlaps[index].Strips[0].Maps = map[string][]topology.MapSpec{"peak": {{}, {Offset: offset}}}
		}
		return file
	}
	s := startUnchecked(t, makeCalibratedFile(1, 1000, 100, 10), 1)
	s.writeValue("t4/line/peak/k", cell.NewInteger(1))
	for index, step := range []struct {
		offsets       []int64
		first, second string
	}{{[]int64{1000, 100}, "1111", "111"}, {[]int64{1000, 200}, "1211", "211"}, {[]int64{1000}, "1211", "211"}, {[]int64{3000}, "3211", "211"}} {
		s.applyFile(makeCalibratedFile(uint64(index+2), step.offsets...))
		s.requireShownValue("t1/line/peak/k", step.first)
		s.requireShownValue("t2/line/peak/k", step.second)
	}
}

func TestDeleteOfFormerMemberIsPurged(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	s.writeValue("t3/line/note/k", cell.Deleted)
	s.applyFile(makeLineOfTiles(2, 2, 2))
	s.requireShownValue("t2/line/note/k", "deleted")
	s.RunFor(time.Minute)
	s.requireShownValue("t2/line/note/k", "absent")
}

// The earlier write of t3 has a timestamp above its clock.
func TestWriteOfEarlierMembershipDoesNotEraseNewWrite(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	s.GetNode("g").Machine.SetWallClock(time.Hour, false)
	s.writeValue("t3/line/peak/k", cell.NewInteger(1))
	s.GetNode("g").Machine.SetWallClock(0, false)
	earlierOrigin := listLiveVersions(s.readKey("t3/line/peak/k").Cells[0].Register)[0].Origin
	s.applyFile(makeLineOfTiles(2, 3, 2))
	delayed := intercept(s.scenario, nil, nil, hasCells)
	s.applyFile(makeLineOfTiles(3, 3, 3))
	s.requireRefusedWrite("t3/line/note/k")
	s.remove(delayed)
	s.RunFor(settleTime)
	s.writeValue("t3/line/peak/k", cell.NewInteger(2))
	s.RunFor(5 * settleTime)
	s.requireShownValue("t1/line/peak/k", "2")
	versions := listLiveVersions(s.readKey("t1/line/peak/k").Cells[0].Register)
	s.require(len(versions) == 1 && versions[0].Origin != earlierOrigin, fmt.Sprint("one live write with a new origin, but the versions are ", versions))
}

// The replicas of t3 never have generation 2, so its log still holds the cell when it joins again.
func TestTileThatJoinsAgainLoadsNoOldCell(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	s.writeValue("t1/line/note/k", cell.NewText("old"))
	s.RunFor(settleTime)
	s.isolate(s.listNodes("ghi")...)
	s.applyAbandoning(makeLineOfTiles(2, 3, 2))
	s.writeValue("t1/line/note/k", cell.Deleted)
	s.RunFor(time.Minute)
	s.applyWithoutNameFence(makeLineOfTiles(3, 3, 3))
	intercept[wire.Exchange](s.scenario, nil, nil)
	s.Network.Heal()
	s.RunFor(5 * settleTime)
	owner := s.GetOwner("t3")
	key := resolveKey(owner, "t3/line/note/k")
	s.require(owner.StateMachine().InspectTiles().InspectLacksCells(key.Strip), "t3 to have an owner that is joining the strip")
	s.require(owner.StateMachine().InspectTiles().InspectCell(key) == "", "t3 to hold no cell of its earlier membership")
}

// The log of t1 has the write of t3 and its own, but not the write of t2 between them.
func TestWriteOfFormerMemberStaysSupersededAfterFailover(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	owner := s.restartWithColdBackups("a", "t1")
	s.writeValue("t3/line/peak/k", cell.NewInteger(3))
	s.applyFile(makeLineOfTiles(2, 2, 2))
	s.writeValue("t2/line/peak/opens_the_strip", cell.NewInteger(0))
	s.RunFor(settleTime)
	s.writeValue("t2/line/peak/k", cell.NewInteger(2))
	s.requireShownValue("t1/line/peak/k", "2")
	s.writeValue("t1/line/peak/k", cell.NewInteger(1))
	s.isolate(s.listNodes("def")...)
	owner.Crash()
	s.RunFor(settleTime)
	s.requireShownValue("t1/line/peak/k", "1")
}

// restartWithColdBackups returns the named node once it owns tile again.
func (s uncheckedScenario) restartWithColdBackups(name, tile string) *sim.Node {
	s.t.Helper()
	owner := s.GetNode(name)
	s.Options.Configure = withoutBalancing(func(config *node.Config) { config.HasColdBackups = true })
	owner.Leave(owner.Start)
	s.RunFor(10 * settleTime)
	s.require(s.GetOwner(tile) == owner, tile+" to return to its node")
	return owner
}
