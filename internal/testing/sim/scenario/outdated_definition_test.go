package scenario

import (
	"fmt"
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

// applyWithoutNameFence reuses the names of strips and fields at once, as the controller of 94a9312 does.
func (s uncheckedScenario) applyWithoutNameFence(file *topology.File) {
	s.t.Helper()
	change, _, err := clusterstate.PrepareChange(s.State, s.compile(file), clusterstate.Permissions{DeletesData: true}, time.Time{})
	s.require(change != nil, fmt.Sprint("a valid change, but: ", err))
	change.AddedNames = nil
	s.awaitOperation(s.Control(controller.Command{Change: change}))
	s.RunFor(settleTime)
}

func (s uncheckedScenario) requireWait(operation *sim.Operation, expectedDetail string) {
	s.t.Helper()
	s.require(!operation.IsDone && strings.Contains(operation.Progress.Detail, expectedDetail),
		fmt.Sprintf("the command to wait with %q, but it is %+v", expectedDetail, *operation))
}

func TestNameIsNotAddedAgainWhileCutOffTileMayServeIt(t *testing.T) {
	for name, removal := range makeRemovalFiles() {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, makeBorderFile(1), 1)
			s.isolate(s.listNodes("def")...)
			s.applyFile(removal)
			s.GetController().Crash()
			addition := s.beginApply(makeBorderFile(3))
			s.RunFor(time.Minute)
			s.requireWait(addition, `tile "east" may still serve the removed `+name)

			// The other two replicas elect an owner with the new definition.
			d := s.GetNode("d")
			s.isolate(d)
			s.awaitOperation(addition)
			_, err := s.tryWriteAt(d, "east/border/peak/k", cell.NewInteger(1))
			s.require(err != nil, "the outdated owner to refuse a write")
			s.RunFor(settleTime)
			s.require(len(s.State.RemovedNames) == 0, fmt.Sprint("no removed names in the state, but it has ", s.State.RemovedNames))
		})
	}
}

func TestCutOffTileDelaysOnlyItsOwnReturnToStrip(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 4, 3), 1)
	s.isolate(s.listNodes("ghi")...)
	s.applyAbandoning(makeLineOfTiles(2, 4, 2))
	s.applyFile(addOverlaps(makeLineOfTiles(3, 4, 2), "line", "t2-t4"))
	addition := s.beginApply(addOverlaps(makeLineOfTiles(4, 4, 3), "line", "t2-t4"))
	s.RunFor(time.Minute)
	s.requireWait(addition, `tile "t3" may still serve the removed strip "line"`)
	s.Network.Heal()
	s.awaitOperation(addition)
}

func TestNameIsNotAddedAgainWhileOwnerCompilesItsDefinition(t *testing.T) {
	makeYardFile := func(generation uint64, strips ...string) *topology.File {
		file := makeBorderFile(generation)
		file.Tiles[1].PrivateStrips = strips
		return file
	}
	s := startUnchecked(t, makeYardFile(1, "yard"), 1)
	s.Options.TaskLatency = sim.Latency{Min: settleTime, Max: settleTime}
	s.awaitOperation(s.beginApply(makeYardFile(2)))
	d := s.GetNode("d")
	s.waitUntil("d to install generation 2", func() bool { return d.Local.Generation == 2 })
	s.requireRefusedWrite("east/yard/note/k")
	s.writeValue("east/border/note/k", cell.NewText("accepted"))
	s.awaitOperation(s.beginApply(makeYardFile(3, "yard")))
	s.require(d.Local.TilesByName["east"].StripsByName["yard"] == nil, "the addition to wait until the owner has dropped the removed strip")
}

// The preload of h has the topology from before the departure, and h begins to serve while it compiles generation 2.
func TestPreloadedOwnerRefusesWritesToStripThatItHasLeft(t *testing.T) {
	s := uncheckedScenario{newScenario(t, makeLineOfTiles(1, 3, 3), 1, func(config *node.Config) { config.MinPreloadBytes = 0 })}
	s.Hooks = sim.Hooks{}
	s.StartAll()
	s.RunFor(settleTime)
	s.writeValue("t3/line/note/early", cell.NewText("v"))
	h := s.GetNode("h")
	preloadAcks := intercept(s.scenario, h, nil, func(m *wire.AppendAck) bool { return m.IsPreloaded })
	s.beginTileMove("t3", "h")
	s.waitUntil("h to preload t3", preloadAcks.hasMatched)

	s.Options.TaskLatency = sim.Latency{Min: cityCompileTime, Max: cityCompileTime}
	s.awaitOperation(s.beginApply(makeLineOfTiles(2, 3, 2)))
	s.RunFor(cityCompileTime / 2)
	firstAppends := intercept[wire.Append](s.scenario, h, nil)
	s.remove(preloadAcks)
	s.waitUntil("h to install generation 2", func() bool { return h.Local.Generation == 2 })
	s.remove(firstAppends)
	s.deliver(firstAppends)
	s.awaitOwner(h, "t3")
	s.require(h.Local.TilesByName["t3"].StripsByName["line"] != nil, "h to serve the old definition")
	s.requireRefusedWrite("t3/line/note/late")
}

func TestOwnerThatMissedAbandonedDepartureRefusesWrites(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	s.isolate(s.listNodes("ghi")...)
	s.applyAbandoning(makeLineOfTiles(2, 3, 2))
	s.Options.TaskLatency = sim.Latency{Min: cityCompileTime, Max: cityCompileTime}
	s.Network.Heal()
	s.waitUntil("the owner of t3 to install generation 2", func() bool { return s.GetNode("g").Local.Generation == 2 })
	s.requireRefusedWrite("t3/line/note/late")
}
