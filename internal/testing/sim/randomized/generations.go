package randomized

import (
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// maxNodeCount bounds the cost of a run.
const maxNodeCount = 11

// generations holds every topology file of a run.
type generations struct {
	// layout and tiles describe Cluster.Topology.
	layout *layout
	tiles  []*topology.LocalTile
	// previousTiles describes the generation before, which clients and nodes that are out of date still use.
	previousTiles []*topology.LocalTile
	// files includes those that were refused or never applied. layouts is parallel to it.
	files   []*topology.Topology
	layouts []*layout
	// wasMember holds the names of the removed nodes.
	wasMember map[string]bool
}

func defineTiles(compiled *topology.Topology) []*topology.LocalTile {
	return compiled.DefineTiles(func(cell.TileID) bool { return true }, 0)
}

// findTile returns nil if the latest generation lacks the tile.
func (r *run) findTile(name string) *topology.LocalTile {
	if index := slices.IndexFunc(r.tiles, func(tile *topology.LocalTile) bool { return tile.Name == name }); index >= 0 {
		return r.tiles[index]
	}
	return nil
}

func (r *run) isMember(n *sim.Node) bool { return r.cluster.Topology.NodesByID[n.ID] != nil }

// listMembers returns the nodes of the latest generation whose machines may run.
func (r *run) listMembers() []*sim.Node {
	return slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(n *sim.Node) bool { return !r.isMember(n) || n.Machine.IsDisabled })
}

func (r *run) startMembers() {
	for _, n := range r.listMembers() {
		n.Start()
	}
}

// stopOtherNodes stops the nodes that were never added, and the removed ones that were out of reach at the time.
func (r *run) stopOtherNodes() {
	for _, n := range r.cluster.Nodes {
		if !r.isMember(n) {
			n.Stop()
		}
	}
}

func (r *run) hasLatestGeneration(n *sim.Node) bool {
	return n.IsRunning() && n.Local.Generation == r.layout.generation && n.Local.Revision != 0 && !n.IsForeign()
}

func (r *run) addFile(l *layout, compiled *topology.Topology) {
	r.files, r.layouts = append(r.files, compiled), append(r.layouts, l)
	if r.cluster.IsTracing() {
		var text strings.Builder
		_ = compiled.File.Write(&text)
		r.cluster.Tracef("operator", "writes %s", text.String())
	}
}

func (r *run) adoptGeneration() {
	r.layout, r.tiles = r.layouts[slices.Index(r.files, r.cluster.TopologyFile)], defineTiles(r.cluster.Topology)
}

// followRevision implements sim.Hooks.OnRevision.
func (r *run) followRevision(previous *clusterstate.State) {
	state, old := r.cluster.State, r.layout
	if previous == nil {
		return
	}
	r.countMoves(previous)
	if previous.Document.Revision == state.Document.Revision {
		return
	}
	r.previousTiles = r.tiles
	r.adoptGeneration()
	r.followGeneration()
	if r.GenerationCount++; topology.Diff(r.files[slices.Index(r.layouts, old)], r.cluster.TopologyFile, true).DeletesData {
		r.DeletionCount++
	}
	for _, spec := range old.nodes {
		if !r.layout.hasNode(spec.Name) {
			r.wasMember[spec.Name] = true
			r.RemovedNodeCount++
		}
	}
}

// drawNextFile returns a successor of the latest generation with one or more edits.
func (r *run) drawNextFile() *topology.Topology {
	for {
		next := r.layout.cloneAsNext()
		next.declaresSites = next.declaresSites || r.mayGainSites() && r.random.IntN(2) == 0
		count := pick(r.random, 1, 1, 2, 4)
		if next.generation > 2 && r.random.IntN(3) == 0 {
			next.revertTo(pick(r.random, r.layouts...))
			count--
		}
		for ; count > 0 && len(next.overlaps) > 0; count-- {
			next.editRandomly()
		}
		// A node that was removed, or that another file would have added, joins with the disk that it has.
		if spec := pick(r.random, pick(r.random, r.layouts...).nodes...); !next.hasNode(spec.Name) {
			next.addNode(spec.Name, spec.Machine)
		}
		if compiled := next.compile(); compiled != nil && len(next.nodes) <= maxNodeCount && len(topology.Diff(r.cluster.TopologyFile, compiled, true).Refusals) == 0 {
			r.addFile(next, compiled)
			return compiled
		}
	}
}

// changeTopology applies a generation. Its new nodes start before or after that, and it may race with another.
func (r *run) changeTopology() {
	if r.cluster.State == nil || len(r.cluster.Nodes) > maxNodeCount+5 {
		return
	}
	next := r.drawNextFile()
	r.cluster.AddNodes(next)
	for _, peer := range next.Nodes {
		if n := r.cluster.GetNodeByID(peer.ID); !r.isMember(n) {
			r.scheduleStart(n)
		}
	}
	r.scheduleWhileActive(pick(r.random, 0, r.drawFaultDuration()), func() {
		if next.File.Generation > r.layout.generation {
			r.injectOperationFaults(r.apply(next))
		}
	})
}

// replaceFile gives a machine an earlier file, the present one, or one that is never applied.
func (r *run) replaceFile() {
	machine := r.pickVictim().Machine
	file := pick(r.random, r.cluster.TopologyFile, pick(r.random, r.files...))
	if r.random.IntN(3) == 0 && len(r.cluster.Nodes) < maxNodeCount {
		file = r.drawNextFile()
		r.cluster.AddNodes(file)
	}
	r.cluster.Tracef(machine.Name, "gets file %d, of generation %d", slices.Index(r.files, file), file.File.Generation)
	machine.Topology = file
}

// replaceUnusableFile is the operator's response to a node that refuses to run. Only a wrong file justifies that.
func (r *run) replaceUnusableFile(n *sim.Node, cause error) {
	if n.Machine.Topology.NodesByID[n.ID] != nil && n.Local.Revision != 0 || n.Machine.Topology == r.files[0] && n.Local != nil {
		r.cluster.Failf("%s stopped: %w", n, cause)
	}
	r.cluster.Schedule(min(r.drawFaultDuration(), time.Second), func() {
		n.Machine.Topology = pick(r.random, slices.DeleteFunc(slices.Clone(r.files), func(file *topology.Topology) bool { return file.NodesByID[n.ID] == nil })...)
		n.Start()
	})
}
