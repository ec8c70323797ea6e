package promise

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// tileHistory holds what is known about the owners of one tile.
type tileHistory struct {
	// ownerEpochs lists each owner epoch that was the highest so far when it began to serve.
	ownerEpochs []ownerEpoch
	// electees holds the node that first wrote a header of each owner epoch, whether or not that ever served.
	electees map[uint64]*sim.Node
	// holders lists the nodes that have ever stored a header, or that one has listed.
	holders []*sim.Node
	// lastHeld is what the latest owner held when its process ended, by the topology.Member.StoredID of each strip.
	lastHeld map[topology.StripID]Cells
	// hasColocatedVoters is set by Checker.ExpectColocatedVoters.
	hasColocatedVoters bool
}

type ownerEpoch struct {
	number  uint64
	owner   *sim.Node
	beganAt time.Duration
}

func (c *Checker) getTileHistory(id cell.TileID) *tileHistory {
	if c.tiles[id] == nil {
		c.tiles[id] = &tileHistory{electees: map[uint64]*sim.Node{}}
	}
	return c.tiles[id]
}

// findOwnerEpochBefore returns the highest owner epoch that began to serve before a time, or the zero value.
func (h *tileHistory) findOwnerEpochBefore(moment time.Duration) ownerEpoch {
	for _, candidate := range slices.Backward(h.ownerEpochs) {
		if candidate.beganAt < moment {
			return candidate
		}
	}
	return ownerEpoch{}
}

// hasElectedOther reports that a node other than owner has won an owner epoch above number.
func (h *tileHistory) hasElectedOther(owner *sim.Node, number uint64) bool {
	for other, electee := range h.electees {
		if other > number && electee != owner {
			return true
		}
	}
	return false
}

// GetLatestOwnerEpoch returns the highest owner epoch that has ever served the named tile, or 0.
func (c *Checker) GetLatestOwnerEpoch(tile string) uint64 {
	return c.getTileHistory(c.cluster.GetTileID(tile)).findOwnerEpochBefore(c.cluster.Now() + 1).number
}

func (c *Checker) countDeposedCall(n *sim.Node, tile string) {
	if number := n.GetOwnerEpoch(tile); number != 0 && number < c.GetLatestOwnerEpoch(tile) {
		c.DeposedCallCount++
	}
}

// checkNewOwnerEpoch runs before the new owner has heard from any neighbour, which could hide a gap in its log.
func (c *Checker) checkNewOwnerEpoch(n *sim.Node, tile *topology.LocalTile, number uint64) {
	history := c.getTileHistory(tile.ID)
	latest := history.findOwnerEpochBefore(c.cluster.Now() + 1)
	if route := n.Local.GetRoute(tile.ID); route.IsNew && route.AttemptRevision != 0 {
		c.cluster.Failf("P1: %s serves %s, which the controller may still create again", n, tile.Name)
	}
	if history.electees[number] != n || number == latest.number {
		c.cluster.Failf("P9: %s serves %s with owner epoch %d, which %s has already used", n, tile.Name, number, history.electees[number])
	}
	if number < latest.number {
		// The node was deposed while it waited for its predecessor's lease.
		return
	}
	if history.ownerEpochs = append(history.ownerEpochs, ownerEpoch{number, n, c.cluster.Now()}); latest.owner != nil && latest.owner != n {
		c.TakeoverCount++
	}
	cells, _ := c.inspectAt(n, tile.Name, listStripNames(tile.Strips)...)
	staleStrips, lastHeld := c.listStaleStrips(n, tile.Name), history.lastHeld
	history.lastHeld = nil
	c.checkRestoredCells(tile, c.listKeys(tile.Strips), cells)
	for _, key := range c.listKeys(tile.Strips) {
		if write := key.findLastAcknowledged(key.getOrigin(tile, tile.ID), c.cluster.Now()); write != nil && !write.isIncludedIn(cells[key.Key]) {
			c.cluster.Failf("P1: %s takes over %s with %s = %s, which lacks its acknowledged %v", n, tile.Name, key.Key, c.formatRegister(cells[key.Key]), write)
		}
		if slices.Contains(staleStrips, trimQualifier(key.Strip)) || key.isFieldRemoved {
			continue
		}
		if held := lastHeld[tile.StripsByName[trimQualifier(key.Strip)].GetMember().StoredID][key.Key]; !key.includes(cells[key.Key], held) {
			c.cluster.Failf("P3(a): %s takes over %s with %s = %s, but an owner held %s when it stopped, and the strip is not open",
				n, tile.Name, key.Key, c.formatRegister(cells[key.Key]), c.formatRegister(held))
		}
		for _, version := range key.returned[key.getOrigin(tile, tile.ID)] {
			if !key.covers(cells[key.Key], version) {
				c.cluster.Failf("P3(c): %s takes over %s with %s = %s, but the tile had returned %s, and the strip is not open",
					n, tile.Name, key.Key, c.formatRegister(cells[key.Key]), c.formatVersion(version))
			}
		}
	}
}

// listStaleStrips returns the strips that the log marked as open when the tile's owner took over, and that it has not yet synchronized.
func (c *Checker) listStaleStrips(n *sim.Node, tileName string) (names []string) {
	owner, tile := c.getTile(n, tileName)
	for index := 0; tile != nil && index < len(tile.Strips); index++ {
		if owner.StateMachine().InspectTiles().InspectIsStale(tile.Strips[index]) {
			names = append(names, tile.Strips[index].Name)
		}
	}
	return names
}

// AwaitsAbsentCells reports that the tile has an incomplete join of strip, and that each path over the strip's
// overlaps to a tile which may have the cells leads through one that isAbsent selects.
func (c *Checker) AwaitsAbsentCells(strip *topology.LocalStrip, isAbsent func(tile string) bool) (awaitsAbsentTile bool) {
	names := []string{strip.Tile.Name}
	for index := 0; index < len(names); index++ {
		if isAbsent(names[index]) {
			awaitsAbsentTile = true
			continue
		}
		joining := c.findJoiningStrip(names[index], strip.Name)
		if joining == nil {
			return false
		}
		for _, overlap := range joining.Overlaps {
			if !slices.Contains(names, overlap.Neighbour) {
				names = append(names, overlap.Neighbour)
			}
		}
	}
	return awaitsAbsentTile
}

// findJoiningStrip returns nil unless the owner of the named tile has joined the named strip, and lacks its cells.
func (c *Checker) findJoiningStrip(tileName, stripName string) *topology.LocalStrip {
	if c.cluster.Topology.RoutesByTile[tileName] == nil {
		return nil
	}
	owner, tile := c.getTile(nil, tileName)
	if tile == nil || tile.StripsByName[stripName] == nil || !owner.StateMachine().InspectTiles().InspectLacksCells(tile.StripsByName[stripName]) {
		return nil
	}
	return tile.StripsByName[stripName]
}

// AwaitsAbsentNeighbour reports that a tile of overlap has a new owner that has not yet synchronized one of the overlap's
// strips, which is open towards a further neighbour that isAbsent selects. The overlap is then unsettled (K58).
func (c *Checker) AwaitsAbsentNeighbour(overlap *topology.LocalOverlap, isAbsent func(tile string) bool) bool {
	for _, name := range []string{overlap.Tile.Name, overlap.Neighbour} {
		if c.cluster.Topology.RoutesByTile[name] == nil {
			continue
		}
		owner, tile := c.getTile(nil, name)
		for _, strip := range c.listStaleStrips(owner, name) {
			isAwaited := func(other *topology.LocalOverlap) bool {
				return isAbsent(other.Neighbour) && owner.StateMachine().InspectTiles().InspectAwaitsNeighbour(tile.StripsByName[strip], other)
			}
			if slices.Contains(listStripNames(overlap.Strips), strip) && slices.ContainsFunc(tile.StripsByName[strip].Overlaps, isAwaited) {
				return true
			}
		}
	}
	return false
}

// recordHeldCells notes what the ending process of n could show, whether or not a client has read it.
func (c *Checker) recordHeldCells(n *sim.Node) {
	for _, tile := range n.Local.Tiles {
		if number := n.GetOwnerEpoch(tile.Name); number == 0 || number != c.getTileHistory(tile.ID).findOwnerEpochBefore(c.cluster.Now()+1).number {
			continue
		}
		held := map[topology.StripID]Cells{}
		for _, strip := range tile.Strips {
			held[strip.GetMember().StoredID], _ = c.inspectAt(n, tile.Name, strip.Name)
		}
		c.getTileHistory(tile.ID).lastHeld = held
	}
}

// checkNotDeposed requires that an answer which only the owner may give comes from an owner epoch that no other had
// replaced when its read began. It shows a missing confirmation even if the successor has written nothing.
func (c *Checker) checkNotDeposed(tile *topology.LocalTile, number uint64, start time.Duration, answer string) {
	c.checkNotReplacedBefore(tile, start, answer)
	if latest := c.getTileHistory(tile.ID).findOwnerEpochBefore(start); number < latest.number {
		c.cluster.Failf("P9: owner epoch %d of %s gives %s for a read that began at %v, but %s has served owner epoch %d since %v",
			number, tile.Name, answer, start, latest.owner, latest.number, latest.beganAt)
	}
}
