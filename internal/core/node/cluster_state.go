package node

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/creation"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/statesync"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ErrRemoved stops a node that the cluster's topology no longer has.
var ErrRemoved = clusterstate.ErrRemoved

// clusterState is the node's copy of the cluster state, and the work of installing it.
//
// A revision that only moves tiles is installed at once. A new topology first has its outline compiled in a
// task. The definitions of tiles that are new here or have changed come from a second, slower task; until
// then the node keeps serving a tile with its old definition, and cannot take one over.
type clusterState struct {
	// state is the installed one, and offered a later one that waits for its outline. Each may be nil.
	state, offered *clusterstate.State
	// startRevision is the first one that the process has installed.
	startRevision uint64
	// placed lists the routes of the tiles that local places on the node.
	placed []*topology.Route
	// endedStrips holds the strips of outdated definitions that the installed generation has taken from their tiles.
	endedStrips map[*topology.LocalStrip]bool
	// definitionTimes holds the node time since which the node has had a definition of each tile with a reused name.
	definitionTimes map[cell.TileID]time.Duration
	// removalGeneration is the highest that a peer has reported to lack the node.
	removalGeneration uint64
	// noticeHistory holds that peer's revision and gaps, or is nil. isNoticeOfOtherHistory keeps the notice in force at any generation.
	noticeHistory          *clusterstate.State
	isNoticeOfOtherHistory bool
	// removalCause, unless nil, is the ErrRemoved that compiling the document of removalRevision gave.
	removalCause    error
	removalRevision uint64
	// isDefining is set while definitions are compiled.
	isDefining bool

	syncer   *statesync.Syncer
	reporter *controller.Reporter
	// creator is nil once the node has a state.
	creator *creation.Creator
	// foundedOrigins holds that of each stored.EntryFounder.
	foundedOrigins []uint64
	// lostMachines lists the declarations that wait for the first state.
	lostMachines []string
}

// Topology returns the node's present topology.
func (n *Node) Topology() *topology.Local { return n.local }

// ClusterState returns the installed state, or nil.
func (n *Node) ClusterState() *clusterstate.State { return n.state }

func captureState(state *clusterstate.State) iter.Seq[*stored.Entry] {
	return func(yield func(*stored.Entry) bool) {
		if state != nil {
			yield(&stored.Entry{Type: stored.EntryClusterState, Data: state.AppendDelta(nil, 0)})
		}
	}
}

// loadState installs the stored state, with all definitions, before the node starts.
func (n *Node) loadState() error {
	state := n.state
	outline, err := state.Document.LocalizeOutline(n.local.Self.Name)
	if err != nil {
		return err
	}
	tiles, err := definePlacedTiles(state, outline.Self.ID)
	if err != nil {
		return err
	}
	n.startRevision = state.Revision
	n.installState(state, outline, tiles)
	return n.err
}

// definePlacedTiles returns the definitions of the tiles that state places on node.
func definePlacedTiles(state *clusterstate.State, node topology.NodeID) ([]*topology.LocalTile, error) {
	placed := map[cell.TileID]bool{}
	for _, placement := range state.Placements {
		if placement.Tile != topology.StateTile && slices.Contains(placement.Replicas, node) {
			placed[placement.Tile] = true
		}
	}
	return defineTiles(state.Document, placed)
}

func defineTiles(document *clusterstate.Document, selected map[cell.TileID]bool) ([]*topology.LocalTile, error) {
	if len(selected) == 0 {
		return nil, nil
	}
	compiled, err := document.Compile()
	if err != nil {
		return nil, fmt.Errorf("compile generation %d of the stored topology: %w", document.Generation, err)
	}
	return compiled.DefineTiles(func(tile cell.TileID) bool { return selected[tile] }, document.FieldVersion), nil
}

// offerState stores and installs a committed state.
func (n *Node) offerState(state *clusterstate.State) {
	wasWaiting := n.offered != nil
	if n.offered = state; wasWaiting {
		return
	}
	if n.state != nil && n.state.Document.Revision == state.Document.Revision {
		n.storeOffered(n.local, nil)
		return
	}
	if n.removalCause != nil && n.removalRevision == state.Document.Revision {
		n.stopAsRemoved(state, n.removalCause)
		return
	}
	name, isFirst := n.local.Self.Name, n.state == nil
	n.tasks = append(n.tasks, func() func(*Node) {
		var tiles []*topology.LocalTile
		outline, err := state.Document.LocalizeOutline(name)
		if err == nil && isFirst {
			// The replicas start with the first state, so its definitions replace those of the file in the same step.
			tiles, err = definePlacedTiles(state, outline.Self.ID)
		}
		return func(n *Node) {
			switch latest := n.offered; {
			case n.err != nil:
			case latest.Document.Revision != state.Document.Revision:
				n.offered = nil
				n.offerState(latest)
			case errors.Is(err, ErrRemoved) && state.Document.Generation < n.config.Topology.Generation:
				// The node was started before the generation that adds it was applied.
				n.offered = nil
			case errors.Is(err, ErrRemoved):
				n.confirmRemoval(state.Document, err)
			case err != nil:
				n.Stop(err)
			default:
				n.storeOffered(outline, tiles)
			}
		}
	})
}

// storeOffered queues the state for the disk before anything that depends on it.
func (n *Node) storeOffered(outline *topology.Local, defined []*topology.LocalTile) {
	state := n.offered
	n.disk.Append(&stored.Entry{Type: stored.EntryClusterState, Data: state.AppendDelta(nil, n.state.GetRevision())})
	n.offered = nil
	if n.installState(state, outline, defined); n.creator != nil {
		n.stopCreator()
	}
}

func (n *Node) installState(state *clusterstate.State, outline *topology.Local, defined []*topology.LocalTile) {
	local := state.Localize(outline, n.local)
	if local.Generation != n.local.Generation {
		n.config.Logger.Info("using the cluster's topology", "generation", local.Generation, "revision", local.Revision, "previous_generation", n.local.Generation)
	}
	previous := n.local
	if n.state = state; outline != previous && previous.Revision != 0 {
		n.endedStrips = findEndedStrips(previous.Tiles, outline, local)
	}
	n.setTopology(local, defined)
	n.syncer.SetState(state, local, previous)
	if n.reporter.HandleState(state, local.Self.ID); n.controller != nil {
		n.controller.NotifyOwners(previous.Revision)
	}
	n.directory.Observe(topology.StateTile, state.Controller, state.ControllerEpoch)
}

// findEndedStrips examines those of tiles for which local, which comes from outline, prescribes another definition.
func findEndedStrips(tiles []*topology.LocalTile, outline, local *topology.Local) map[*topology.LocalStrip]bool {
	ended := map[*topology.LocalStrip]bool{}
	for _, tile := range tiles {
		if route := local.RoutesByID[tile.ID]; route == nil || route.Definition == tile.Definition {
			continue
		}
		for _, strip := range tile.Strips {
			if outline.HasEnded(strip) {
				ended[strip] = true
			}
		}
	}
	return ended
}

// setTopology completes local with the definitions that the node has, and with those of defined that are current.
func (n *Node) setTopology(local *topology.Local, defined []*topology.LocalTile) {
	previous, byID := n.local, maps.Clone(n.local.TilesByID)
	if previous.Revision == 0 {
		// These come from the node's file. A hash distinguishes only the definitions of one cluster's generations.
		clear(byID)
	}
	for _, tile := range defined {
		if route := local.RoutesByID[tile.ID]; route != nil && route.Definition == tile.Definition {
			byID[tile.ID] = tile
		}
	}
	maps.DeleteFunc(byID, func(tile cell.TileID, _ *topology.LocalTile) bool { return !local.IsPlaced(tile) })
	maps.DeleteFunc(n.endedStrips, func(strip *topology.LocalStrip, _ bool) bool { return byID[strip.Tile.ID] != strip.Tile })
	local.SetTiles(slices.Collect(maps.Values(byID)))
	if n.local, n.store.Local = local, local; n.config.OnTopologyChange != nil {
		n.config.OnTopologyChange(local)
	}
	if !slices.Equal(previous.DrainedMachines, local.DrainedMachines) {
		n.reporter.RequestReport()
	}
	n.setBudgets()
	n.recordDefinitionTimes()
	n.directory.SetTopology(local)
	n.migrator.SetTopology(local)
	n.host.SetTopology(local)
	n.host.ForgetRemovedTiles()
	n.setTiles(previous)
	for t := range n.listOwnedTiles() {
		if t.followDeparture(); t.isOutdated() {
			t.Reload()
		}
	}
	if task := n.makeDefinitionTask(); task != nil {
		n.tasks = append(n.tasks, task)
	}
	n.reporter.CheckSoon()
}

// setTiles updates what depends on the tiles of the node. previous is nil at first.
func (n *Node) setTiles(previous *topology.Local) {
	local := n.local
	n.placed = n.placed[:0]
	for index := range local.Routes {
		if route := &local.Routes[index]; slices.Contains(route.Replicas, local.Self) {
			n.placed = append(n.placed, route)
		}
	}
	if previous != nil && slices.Equal(previous.Tiles, local.Tiles) {
		return
	}
	n.engine.SetTiles(local.Tiles)
	if n.broadcaster.SetTiles(local.Tiles); previous != nil {
		n.connectPeers()
	}
}

func (n *Node) hasDefinition(tile cell.TileID) bool {
	definition := n.local.TilesByID[tile]
	return definition != nil && definition.Definition == n.local.RoutesByID[tile].Definition
}

// makeDefinitionTask returns nil if the node lacks no definition, or is already compiling some.
func (n *Node) makeDefinitionTask() Task {
	missing := map[cell.TileID]bool{}
	for _, route := range n.placed {
		if !n.hasDefinition(route.ID) {
			missing[route.ID] = true
		}
	}
	if len(missing) == 0 || n.isDefining {
		return nil
	}
	n.isDefining = true
	document := n.state.Document
	return func() func(*Node) {
		tiles, err := defineTiles(document, missing)
		return func(n *Node) {
			if err != nil {
				n.Stop(err)
			}
			n.installDefinitions(tiles)
		}
	}
}

// installDefinitions holds back the definition of a tile that the node serves until it has loaded the log with that.
// A node at its memory limit cannot hold both copies, so its tile pauses for the rest of the load instead.
func (n *Node) installDefinitions(tiles []*topology.LocalTile) {
	if n.err != nil {
		return
	}
	var ready, held []*topology.LocalTile
	for _, tile := range tiles {
		if n.tiles[tile.ID] == nil || n.local.RoutesByID[tile.ID].Definition != tile.Definition || n.isMemoryExhausted ||
			n.host.GetLog(tile.ID).Preload(tile, func() replication.StateMachine { return n.newOwnedTile(tile) }) {
			ready = append(ready, tile)
		} else {
			held = append(held, tile)
		}
	}
	if n.isDefining = held != nil; n.isDefining {
		pollTimer := new(timer.Timer)
		n.clock.Init(pollTimer, func() { n.installDefinitions(held) })
		pollTimer.SetAfter(replication.PreloadPollInterval)
	}
	if ready != nil || held == nil {
		n.setTopology(new(*n.local), ready)
	}
}
