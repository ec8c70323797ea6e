package promise

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// checkReadYourWrites requires that cells, which a read of keys returned, include every write that
// the tile acknowledged before the read began. A session limits that to the writes up to its own.
func (c *Checker) checkReadYourWrites(tile *topology.LocalTile, target Target, start time.Duration, keys []*keyHistory, cells Cells) {
	c.checkRestoredCells(tile, keys, cells)
	if target.AllowsStale && target.Session == nil {
		return
	}
	for _, history := range keys {
		for _, origin := range c.originsByTile[tile.Name] {
			write := history.findLastAcknowledged(origin, start)
			for write != nil && target.Session != nil && !target.Session.coversRequest(write.request) {
				write = history.findLastAcknowledged(origin, write.request.acknowledgedAt)
			}
			if write == nil {
				continue
			}
			if !write.isIncludedIn(cells[history.Key]) {
				c.cluster.Failf("P4: %v was acknowledged as %s, but a read that began at %v shows %s",
					write, c.formatVersion(write.Version), start, c.formatRegister(cells[history.Key]))
			}
			c.checkSupersedesReturned(write, cells[history.Key])
		}
	}
}

// coversRequest reports that the session of r covers other. A session is valid only for the tile that issued it.
func (r *Request) coversRequest(other *Request) bool {
	return other.tileID == r.tileID && other.position <= r.position
}

// listReturnedVersions returns what the named tile has returned for the key, in its present and its earlier memberships.
func (c *Checker) listReturnedVersions(history *keyHistory, tileName string) (versions []cell.Version) {
	for _, origin := range c.originsByTile[tileName] {
		versions = append(versions, history.returned[origin]...)
	}
	return versions
}

// checkSupersedesReturned requires that register, which includes write, lists nothing that the write's
// tile had returned before it, and nothing older from the same origins. For a reading, returnedBefore has only the tile's own.
func (c *Checker) checkSupersedesReturned(write *Write, register cell.Register) {
	for _, version := range write.returnedBefore {
		if entry := findEntry(register, version.Origin); entry.IsLive() && entry.Timestamp <= version.Timestamp {
			c.cluster.Failf("P4: %s had returned %s before %v, but the key is then %s",
				write.request.Tile, c.formatVersion(version), write, c.formatRegister(register))
		}
	}
}

// checkReturnedCells checks and records the cells that a client has received from a tile.
func (c *Checker) checkReturnedCells(tile *topology.LocalTile, cells Cells) {
	c.checkCells(tile.Name, cells)
	for key, register := range cells {
		for entry := range register.Entries() {
			if history := c.keys[key]; history != nil && entry.IsLive() {
				origin := key.getOrigin(tile, tile.ID)
				if !slices.ContainsFunc(history.returned[origin], func(other cell.Version) bool {
					return other.Origin == entry.Origin && other.Timestamp >= entry.Timestamp
				}) {
					history.firstReturns = append(history.firstReturns, firstReturn{origin, entry.Version, c.cluster.Now()})
				}
				history.returned[origin] = raiseVersion(history.returned[origin], entry.Version)
			}
		}
	}
}

// firstReturn is the time at which a client first received a version from the tile with origin.
type firstReturn struct {
	origin  cell.TileID
	version cell.Version
	time    time.Duration
}

func raiseVersion(versions []cell.Version, version cell.Version) []cell.Version {
	index := slices.IndexFunc(versions, func(other cell.Version) bool { return other.Origin == version.Origin })
	if index < 0 {
		return append(versions, version)
	}
	versions[index].Timestamp = max(versions[index].Timestamp, version.Timestamp)
	return versions
}
