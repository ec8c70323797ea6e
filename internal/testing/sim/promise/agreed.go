package promise

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// chain holds the agreed versions of one overlap, from both sides.
type chain struct {
	// reports lists each version that was the highest so far, with the time of its first report.
	reports []report
	// readStarts holds, for each version, the start of the latest read that reported it.
	readStarts map[uint64]time.Duration
	// spans holds, for each key, its registers in order of version. Tracking keys one by one lets a
	// tile read, which shows only some keys of a version, take part.
	spans map[spanKey][]span
	// overlapValues holds the values in the overlap's coordinates that either side derived.
	overlapValues map[overlapValueKey][]cell.Sibling
}

type report struct {
	version uint64
	time    time.Duration
	// ownerEpochOffset tells apart the overlaps that have had the name.
	ownerEpochOffset uint64
	tiles            []string
}

// spanKey names a key as two memberships share it. A tile that joins a strip again begins with none of its cells.
type spanKey struct {
	origins [2]cell.TileID
	overlap topology.OverlapID
	history *keyHistory
}

// listDefinedKeys omits the keys of the fields that the overlap's definition lacks.
func (c *Checker) listDefinedKeys(seen observation) []*keyHistory {
	return slices.DeleteFunc(slices.Clone(seen.keys), func(history *keyHistory) bool {
		return history.isFieldRemoved && !slices.Contains(c.fieldsByDefinition[seen.Overlap.Definition], history.Field)
	})
}

// span says that the versions first and last, and hence all between them, hold register.
type span struct {
	first, last uint64
	register    cell.Register
}

type overlapValueKey struct {
	history    *keyHistory
	register   cell.Register
	definition uint64
}

func (c *Checker) getChain(overlap string) *chain {
	if c.chains[overlap] == nil {
		c.chains[overlap] = &chain{readStarts: map[uint64]time.Duration{}, spans: map[spanKey][]span{}, overlapValues: map[overlapValueKey][]cell.Sibling{}}
	}
	return c.chains[overlap]
}

// observation is a report that keys of an overlap hold cells at a version.
type observation struct {
	node.OverlapState
	// start is no later than the beginning of the read.
	start time.Duration
	keys  []*keyHistory
	cells Cells
}

// checkAgreed checks P3(b) and P3(c).
func (c *Checker) checkAgreed(seen observation) {
	c.AgreedCount++
	overlap, versions := seen.Overlap, c.getChain(seen.Overlap.Name)
	versions.readStarts[seen.Version] = max(versions.readStarts[seen.Version], seen.start)
	for _, earlier := range slices.Backward(versions.reports) {
		if earlier.version <= seen.Version {
			break
		}
		// A request names a tile too, so no client confuses an overlap with a successor between two other tiles.
		if earlier.time < seen.start && (slices.Contains(earlier.tiles, overlap.Tile.Name) || slices.Contains(earlier.tiles, overlap.Neighbour) ||
			earlier.ownerEpochOffset <= overlap.OwnerEpochOffset) {
			c.cluster.Failf("P3(c): %s reports version %d of %s for a read that began at %v, but %d was reported at %v",
				overlap.Tile.Name, seen.Version, overlap.Name, seen.start, earlier.version, earlier.time)
		}
	}
	if count := len(versions.reports); count == 0 || versions.reports[count-1].version < seen.Version {
		versions.reports = append(versions.reports, report{seen.Version, c.cluster.Now(), overlap.OwnerEpochOffset, []string{overlap.Tile.Name, overlap.Neighbour}})
	}
	for _, tile := range []cell.TileID{overlap.Tile.ID, overlap.NeighbourID} {
		for _, history := range c.listDefinedKeys(seen) {
			if write := history.findLastWrite(history.getOrigin(overlap.Tile, tile), seen.start); write != nil && !write.isIncludedIn(seen.cells[history.Key]) {
				c.cluster.Failf("P3(b): %s reports version %d of %s with %s, which lacks %v, acknowledged as %s before %v", overlap.Tile.Name,
					seen.Version, overlap.Name, c.formatRegister(seen.cells[history.Key]), write, c.formatVersion(write.Version), seen.start)
			}
		}
	}
	c.checkIncludesReturned(seen)
	c.checkNotOverdue(overlap, seen.keys, seen.cells, seen.start)
	c.checkOrdered(seen, seen.keys)
	c.checkRestoredCells(overlap.Tile, seen.keys, seen.cells)
	c.checkVersionContent(seen)
}

// checkIncludesReturned requires a version to include the latest writes that any owner of either tile returned before the read began.
func (c *Checker) checkIncludesReturned(seen observation) {
	const maxCheckedCount = 16
	tile := seen.Overlap.Tile
	for _, history := range listKeysWithField(seen.keys) {
		origins := []cell.TileID{history.getOrigin(tile, tile.ID), history.getOrigin(tile, seen.Overlap.NeighbourID)}
		for _, returned := range history.firstReturns[max(len(history.firstReturns)-maxCheckedCount, 0):] {
			if returned.time < seen.start && slices.Contains(origins, returned.origin) && !history.covers(seen.cells[history.Key], returned.version) {
				c.cluster.Failf("P3(a): version %d of %s has %s = %s, but one of its tiles returned %s at %v, before the read began at %v", seen.Version,
					seen.Overlap.Name, history.Key, c.formatRegister(seen.cells[history.Key]), c.formatVersion(returned.version), returned.time, seen.start)
			}
		}
	}
}

// checkVersionContent requires that a version has one content, which lies between those of the
// lower and the higher versions.
func (c *Checker) checkVersionContent(seen observation) {
	if seen.Version == 0 {
		c.cluster.Failf("P3: %s reports %s at version 0", seen.Overlap.Tile.Name, seen.Overlap.Name)
	}
	versions := c.getChain(seen.Overlap.Name)
	for _, history := range c.listDefinedKeys(seen) {
		tile := seen.Overlap.Tile
		key := spanKey{[2]cell.TileID{history.getOrigin(tile, tile.ID), history.getOrigin(tile, seen.Overlap.NeighbourID)}, seen.Overlap.ID, history}
		slices.Sort(key.origins[:])
		register, spans := seen.cells[history.Key], versions.spans[key]
		fail := func(promise string, version uint64, other cell.Register) {
			c.cluster.Failf("%s: %s reports %s = %s in version %d of %s, but version %d has %s", promise, seen.Overlap.Tile.Name,
				history.Key, c.formatRegister(register), seen.Version, seen.Overlap.Name, version, c.formatRegister(other))
		}
		index, _ := slices.BinarySearchFunc(spans, seen.Version, func(s span, version uint64) int { return cmp.Compare(s.last, version) })
		hasLower, hasHigher := index > 0, index < len(spans)
		switch {
		case hasHigher && spans[index].first <= seen.Version:
			if spans[index].register != register {
				fail("P3(a)", spans[index].last, spans[index].register)
			}
		case hasLower && (!history.includes(register, spans[index-1].register) || revives(register, spans[:index])):
			fail("P3(c)", spans[index-1].last, spans[index-1].register)
		case hasHigher && !history.includes(spans[index].register, register):
			fail("P3(c)", spans[index].first, spans[index].register)
		// Between two versions that lack a key, a delete may have arrived and have been purged.
		case hasLower && spans[index-1].register == register && (register != "" || history.purgedTimestamp == 0):
			spans[index-1].last = seen.Version
		default:
			versions.spans[key] = slices.Insert(spans, index, span{seen.Version, seen.Version, register})
		}
	}
}

// checkMayBeForgotten requires that a version which a tile did not find is over 5 s old, or from before
// its present owner epoch, unless the node has too little memory for the history of a run.
func (c *Checker) checkMayBeForgotten(owner *sim.Node, query OverlapQuery) {
	const historyDuration, ampleHistoryBytes = 5 * time.Second, 16 << 20
	start, isReported := c.getChain(query.Overlap).readStarts[query.AtVersion]
	latest := c.getTileHistory(c.cluster.GetTileID(query.Tile)).findOwnerEpochBefore(start)
	hasServed := latest.number == owner.GetOwnerEpoch(query.Tile) && latest.number == c.GetLatestOwnerEpoch(query.Tile) && owner.HasRunSince(start)
	if isReported && c.cluster.Now()-start <= historyDuration && hasServed && owner.Config.HistoryBytes >= ampleHistoryBytes {
		c.cluster.Failf("P3: %s does not find version %d of %s, which a read that began at %v reported", query.Tile, query.AtVersion, query.Overlap, start)
	}
}

// checkOverlapValues requires that both sides derive the same overlap values from one register.
func (c *Checker) checkOverlapValues(overlap *topology.LocalOverlap, cells []node.Cell) {
	known := c.getChain(overlap.Name).overlapValues
	for _, listed := range cells {
		siblings := listed.Strip.AppendSiblings(nil, listed.Field, listed.Register)
		for index := range siblings {
			siblings[index].Value = overlap.Restrict(listed.Strip, listed.Field, siblings[index].Value)
		}
		key := overlapValueKey{c.keys[c.makeKey(listed.Key)], listed.Register, overlap.Definition}
		if other, ok := known[key]; ok && !slices.Equal(other, siblings) {
			c.cluster.Failf("P3(a): %s derives %v for %s of %s, but %v was reported", overlap.Tile.Name, siblings, c.makeKey(listed.Key), overlap.Name, other)
		}
		known[key] = siblings
	}
}

// sideState is what one tile of an overlap held when a read began.
type sideState struct {
	tile string
	// ownerEpoch is 0 unless the latest owner epoch serves.
	ownerEpoch uint64
	cells      Cells
	// staleStrips lists the strips whose learned cells the owner epoch has yet to fetch from the neighbour.
	staleStrips []string
}

func listStripNames(strips []*topology.LocalStrip) []string {
	names := make([]string, len(strips))
	for index, strip := range strips {
		names[index] = strip.Name
	}
	return names
}

// hasMembershipsOf reports that tile has overlap and its strips, and not successors with the same names.
func hasMembershipsOf(tile *topology.LocalTile, overlap *topology.LocalOverlap) bool {
	own := tile.OverlapsByName[overlap.Name]
	return own != nil && own.ID == overlap.ID && !slices.ContainsFunc(overlap.Strips, func(strip *topology.LocalStrip) bool { return !hasMembership(tile, strip.Strip) })
}

func (c *Checker) inspectSides(overlap *topology.LocalOverlap) (sides [2]sideState) {
	for index, tile := range []string{overlap.Tile.Name, overlap.Neighbour} {
		owner, definition := c.getTile(nil, tile)
		if definition == nil || !hasMembershipsOf(definition, overlap) {
			continue
		}
		if number := owner.GetOwnerEpoch(tile); number == c.GetLatestOwnerEpoch(tile) {
			cells, _ := c.Inspect(tile, listStripNames(overlap.Strips)...)
			sides[index] = sideState{tile, number, cells, c.listStaleStrips(owner, tile)}
		}
	}
	return sides
}

// checkHeld checks P3(a) for each tile: it held no more than the version when the read began, and no less now.
// Only a new owner may lack cells, and only those of other tiles on a strip that its log marks as open.
func (c *Checker) checkHeld(seen observation, before [2]sideState) {
	tiles := []cell.TileID{seen.Overlap.Tile.ID, seen.Overlap.NeighbourID}
	for index, after := range c.inspectSides(seen.Overlap) {
		for _, history := range listKeysWithField(seen.keys) {
			agreed := seen.cells[history.Key]
			if held := before[index].cells[history.Key]; !history.includes(agreed, held) {
				c.cluster.Failf("P3(a): version %d of %s has %s = %s, but %s held %s before the read began",
					seen.Version, seen.Overlap.Name, history.Key, c.formatRegister(agreed), before[index].tile, c.formatRegister(held))
			}
			held := after.cells[history.Key]
			isHeld := history.includes(held, agreed)
			if own := findEntry(agreed, history.getOrigin(seen.Overlap.Tile, tiles[index])); after.ownerEpoch != before[index].ownerEpoch && slices.Contains(after.staleStrips, history.Strip) {
				isHeld = history.covers(held, own.Version)
			}
			if after.cells != nil && !isHeld {
				c.cluster.Failf("P3(a): version %d of %s has %s = %s, but %s holds only %s",
					seen.Version, seen.Overlap.Name, history.Key, c.formatRegister(agreed), after.tile, c.formatRegister(held))
			}
		}
	}
}
