package promise

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// checkReadYourWrites requires that cells, which a read of keys returned, include every write that
// the tile acknowledged before the read began.
func (c *Checker) checkReadYourWrites(tile *topology.LocalTile, start time.Duration, keys []*keyHistory, cells Cells) {
	for _, history := range keys {
		if write := history.findLastAcknowledged(tile.ID, start); write != nil && !write.isIncludedIn(cells[history.Key]) {
			c.cluster.Failf("P4: %v was acknowledged as %s, but a read that began at %v shows %s",
				write, c.formatVersion(write.Version), start, c.formatRegister(cells[history.Key]))
		}
	}
}
