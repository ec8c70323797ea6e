package promise

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// getField returns the field of key. The checks of readings, expiry and claims require that no generation changes those properties.
func (c *Checker) getField(key Key) topology.Field {
	if field := c.fieldsByKeyName[key.Field]; field != nil {
		return *field
	}
	return topology.Field{}
}

// isReading reports that write may supersede only the writes of its own tile.
func (c *Checker) isReading(write *Write) bool {
	return c.getField(write.Key).SupersedesOwn && !write.HasPrecondition
}

func (c *Checker) isOwnVersion(write *Write, version cell.Version) bool {
	return slices.Contains(c.originsByTile[write.request.Tile], version.Origin) ||
		slices.ContainsFunc(write.history.writesByVersion[version], func(other *Write) bool { return other.request.Tile == write.request.Tile })
}

// isLaterReading reports that w replaces earlier in every register, although its result need not lead there: another tile's
// conditional write may have superseded earlier first, and a reading does not supersede that one.
func (w *Write) isLaterReading(earlier *Write) bool {
	return w.history.hasReadings && earlier.Version.Timestamp != 0 &&
		w.Version.Origin == earlier.Version.Origin && w.Version.Timestamp > earlier.Version.Timestamp
}

// mayEndReading reports that some write may have left the origin of version without a live entry. Any other write
// replaces that origin's reading with its next, or leaves it alone.
func (k *keyHistory) mayEndReading(version cell.Version) bool {
	// A snapshot lists superseded writes, which the history of the restored cluster lacks.
	readings := k.writesByVersion[version]
	return len(readings) == 0 || slices.ContainsFunc(k.writes, func(write *Write) bool {
		isOfSameTile := write.request.Tile == readings[0].request.Tile
		return (write.HasPrecondition || isOfSameTile && (write.IsDelete || write.origin != version.Origin)) && write.request.mayTakeEffect()
	})
}

// checkSupersedesOnlyOwn covers the result of a reading. checkNothingLost then finds any other tile's reading that it has ended.
func (c *Checker) checkSupersedesOnlyOwn(write *Write, supersedes []cell.Version) {
	for _, version := range supersedes {
		if c.isReading(write) && !c.isOwnVersion(write, version) {
			c.cluster.Failf("readings: %v supersedes %s, expected only readings of its own tile", write, c.formatVersion(version))
		}
	}
}
