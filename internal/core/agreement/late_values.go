package agreement

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// catchUpSpreadDuration is how long after a change of owner a neighbour may still pass on what its other overlaps have caught up on.
const catchUpSpreadDuration = 2 * time.Second

// mayGetUnlistedLateValues reports that the neighbour's next message may have late values that wire.Exchange.LateValues omits.
func (e *Endpoint) mayGetUnlistedLateValues() bool {
	g := e.engine
	return e.isCatchingUp() || !g.Store.Local.ClusterVersion.Supports(version.LateValues) && g.Clock.Now < e.rematchedAt+catchUpSpreadDuration
}

// isCatchingUp reports that the neighbour's next message may have cells that it has held for long.
func (e *Endpoint) isCatchingUp() bool {
	return e.digests != digestsMatched || e.joinCount > 0 || e.stages != nil || e.repair.isActive || e.HasFailedFor(minOutageDuration)
}

// listLateValues returns wire.Exchange.LateValues for cells.
func (e *Endpoint) listLateValues(cells []*section.Cell) (hashes []uint64) {
	for _, c := range cells {
		if ages := e.tile.section.Ages; ages != nil && c.Field.TTL != 0 {
			hashes = ages.AppendLateValues(hashes, c, e.Overlap.NeighbourID)
		}
	}
	slices.Sort(hashes)
	return hashes
}

// markLateValues follows the join of an update that has changed its cell.
func (e *Endpoint) markLateValues(update section.Update, sortedHashes []uint64, areAllLate bool) {
	if ages := e.tile.section.Ages; ages != nil && update.Cell.Field.TTL != 0 && (areAllLate || len(sortedHashes) > 0) {
		update.Resolve()
		ages.HandleLateValues(update.Cell, sortedHashes, areAllLate)
	}
}
