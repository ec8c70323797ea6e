package promise

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// stateHistory holds what is known about the revisions of the cluster state.
type stateHistory struct {
	// contents holds the encoding of each revision.
	contents map[uint64][]byte
	// latestState, which may be nil, and latestTopology are the cluster's as of the previous check.
	latestState    *clusterstate.State
	latestTopology *topology.Topology
	latestTiles    map[string]*topology.LocalTile
	// The next four include what has been removed.
	tileNames        identityTable[cell.TileID]
	strips           identityTable[topology.StripID]
	fields           identityTable[topology.FieldID]
	stripsByStoredID map[topology.StripID]*topology.Strip
	// watermarks holds the highest that any log has recorded for each membership.
	watermarks map[topology.StripID]uint64
	// lostOrigins lists the first revisions that crashes have erased before their use. They must not reappear.
	lostOrigins []uint64
}

// checkRevision requires that a revision has one content, and checks a new one against its predecessor.
func (c *Checker) checkRevision(n *sim.Node, state *clusterstate.State) {
	c.recordClusterVersion(n, state.ClusterVersion)
	c.checkStateCompatibility(n, state)
	if lost := c.latestState; lost != nil && lost.Origin != state.Origin && !c.cluster.IsCreated() && !slices.Contains(c.lostOrigins, state.Origin) &&
		!slices.ContainsFunc(c.cluster.Nodes, func(other *sim.Node) bool { return other.IsRunning() && other.Local.Origin == lost.Origin }) {
		c.latestState, c.lostOrigins = nil, append(c.lostOrigins, lost.Origin)
		clear(c.contents)
	}
	content := state.AppendDelta(nil, 0)
	if known, exists := c.contents[state.Revision]; exists && !bytes.Equal(known, content) {
		c.cluster.Failf("cluster state: %s installs revision %d with a second content", n, state.Revision)
	}
	c.contents[state.Revision] = content
	previous := c.latestState
	if previous != nil && state.Origin != previous.Origin {
		c.cluster.Failf("cluster state: %s installs revision %d of a second cluster state", n, state.Revision)
	}
	if state.Revision <= previous.GetRevision() {
		return
	}
	if replacesTiles(previous, state) {
		if !state.Document.HasContentOf(previous.Document) {
			c.cluster.Failf("cluster state: the restore in revision %d changes the topology file", state.Revision)
		}
	} else if previous != nil && state.Document.Revision != previous.Document.Revision && state.Document.Generation <= previous.Document.Generation {
		c.cluster.Failf("cluster state: revision %d replaces generation %d with %d", state.Revision, previous.Document.Generation, state.Document.Generation)
	}
	c.latestState = state
	c.RevisionCount++
	c.checkSites(state, previous)
	for placement := range state.Placements.Values() {
		c.checkPlacement(placement, previous)
	}
	if c.latestTopology != c.cluster.Topology {
		if previous != nil && !replacesTiles(previous, state) {
			c.checkUntouchedDefinitions(previous, state)
		}
		c.recordGeneration(replacesTiles(previous, state))
	}
	c.followRestore(previous, state)
}

// checkPlacement requires replicas on distinct machines, two of which the previous revision also had.
func (c *Checker) checkPlacement(placement *clusterstate.Placement, previous *clusterstate.State) {
	name, machines, keptCount := c.cluster.DescribeTile(placement.Tile), map[*sim.Machine]bool{}, 0
	var old *clusterstate.Placement
	if previous != nil && previous.Revision+1 == c.latestState.Revision {
		old = previous.Find(placement.Tile)
	}
	if placement.AttemptRevision > previous.GetRevision() {
		history := c.getTileHistory(placement.Tile)
		clear(history.electees)
		if len(history.ownerEpochs) > 0 || old != nil && (!old.IsNew || old.AttemptRevision == 0) {
			c.cluster.Failf("cluster state: revision %d creates %s again, which may have served", c.latestState.Revision, name)
		}
		old = nil
	}
	for _, id := range placement.Replicas {
		if machines[c.cluster.GetNodeByID(id).Machine] = true; old == nil || slices.Contains(old.Replicas, id) {
			keptCount++
		}
	}
	if count := len(placement.Replicas); len(machines) != count || count > topology.BackupCount+1 || keptCount < 2 {
		c.cluster.Failf("cluster state: revision %d gives %s %d replicas on %d machines and keeps %d, expected at most 3, on distinct machines, and 2 kept",
			c.latestState.Revision, name, count, len(machines), keptCount)
	}
}

// indexStripListings returns, for each strip, every overlap that lists it with its entry there.
func indexStripListings(file *topology.File) map[string]map[string]topology.StripSpec {
	listings := map[string]map[string]topology.StripSpec{}
	for _, overlap := range file.Overlaps {
		for _, strip := range overlap.Strips {
			if listings[strip.Name] == nil {
				listings[strip.Name] = map[string]topology.StripSpec{}
			}
			listings[strip.Name][overlap.Name] = strip
		}
	}
	return listings
}

func isAnyTile(cell.TileID) bool { return true }

// checkUntouchedDefinitions requires that an overlap or a tile keeps its definition, and so stays in service, if
// its strips are listed as before and the generation at most adds fields.
func (c *Checker) checkUntouchedDefinitions(previous, state *clusterstate.State) {
	old, next := c.latestTopology, c.cluster.Topology
	if slices.ContainsFunc(old.Fields, func(field *topology.Field) bool { return !reflect.DeepEqual(field, next.FieldsByName[field.Name]) }) {
		return
	}
	oldListings, nextListings := indexStripListings(old.File), indexStripListings(next.File)
	areUntouched := func(before, after []*topology.LocalStrip) bool {
		return slices.EqualFunc(before, after, func(a, b *topology.LocalStrip) bool {
			return a.Name == b.Name && reflect.DeepEqual(oldListings[a.Name], nextListings[a.Name])
		})
	}
	oldTiles := map[string]*topology.LocalTile{}
	for _, tile := range old.DefineTiles(isAnyTile, previous.Document.FieldVersion) {
		oldTiles[tile.Name] = tile
	}
	for _, tile := range next.DefineTiles(isAnyTile, state.Document.FieldVersion) {
		oldTile := oldTiles[tile.Name]
		if oldTile == nil {
			continue
		}
		if areUntouched(oldTile.Strips, tile.Strips) && state.Find(tile.ID).DefinitionRevision != previous.Find(tile.ID).DefinitionRevision {
			c.cluster.Failf("cluster state: generation %d redefines tile %s, which it does not touch", next.File.Generation, tile.Name)
		}
		hasSameOverlaps := slices.EqualFunc(oldTile.Overlaps, tile.Overlaps, func(a, b *topology.LocalOverlap) bool { return a.ID == b.ID })
		if !hasSameOverlaps && state.Find(tile.ID).Definition == previous.Find(tile.ID).Definition {
			c.cluster.Failf("cluster state: generation %d changes the overlaps of tile %s, but not its definition", next.File.Generation, tile.Name)
		}
		for _, overlap := range tile.Overlaps {
			if before := oldTile.OverlapsByName[overlap.Name]; before != nil && areUntouched(before.Strips, overlap.Strips) && before.Definition != overlap.Definition {
				c.cluster.Failf("cluster state: generation %d redefines overlap %s, which it does not touch", next.File.Generation, overlap.Name)
			}
		}
	}
}

// recordGeneration requires a new ID for every tile if hasNewTiles is set.
func (c *Checker) recordGeneration(hasNewTiles bool) {
	previous, tiles := c.latestTopology, c.cluster.Topology.DefineTiles(isAnyTile, 0)
	c.latestTopology, c.latestTiles = c.cluster.Topology, map[string]*topology.LocalTile{}
	c.recordIdentities(previous, tiles, hasNewTiles)
	var fields []string
	for _, field := range c.latestTopology.Fields {
		fields = append(fields, c.fields.qualify(field.Name, field.ID))
	}
	if c.fieldsByDefinition == nil {
		c.fieldsByDefinition = map[uint64][]string{}
	}
	for _, tile := range tiles {
		c.latestTiles[tile.Name] = tile
		for _, overlap := range tile.Overlaps {
			c.fieldsByDefinition[overlap.Definition] = fields
		}
	}
	for _, history := range c.keys {
		history.isFieldRemoved = !c.hasField(history.Field)
		c.checkPurgeIsRecorded(history)
	}
}

func listKeysWithField(keys []*keyHistory) []*keyHistory {
	isFieldRemoved := func(history *keyHistory) bool { return history.isFieldRemoved }
	if !slices.ContainsFunc(keys, isFieldRemoved) {
		return keys
	}
	return slices.DeleteFunc(slices.Clone(keys), isFieldRemoved)
}
