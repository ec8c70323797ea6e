package topology

import (
	"maps"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A producer's ID begins with its issue time, and each log admits only the issue times of one range. The first tile with a name has
// the range that holds all clocks. Each later log under that name has a higher range, so it refuses every producer that an earlier
// one can have admitted, without knowing them:
//
//	0 ... clocks ... MaxClockIssueTime ... | range 1: the second log | range 2: the third log | ...
//
// A range is named by its floor, which is the limit of the one before. The tile's refusal gives a client an issue time above it.
//
// A forwarded claim has an issue time in the range of its deciding tile. A tile that is added under a used name therefore gets a range
// that no log of any tile has had.

const (
	// MaxClockIssueTime is the highest issue time that a producer can take from its clock. It is in the year 33658.
	MaxClockIssueTime = 1e15
	// issueTimeRange is the number of issue times in each later range. The first 900 ranges stay below 2^53, the limit of a
	// JavaScript number.
	issueTimeRange = 1 << 43
)

// ComputeIssueTimeLimit returns the highest issue time that a log which admits those above floor ever admits.
func ComputeIssueTimeLimit(floor uint64) uint64 {
	return max(computeIssueTimeOffset(floor), MaxClockIssueTime) + issueTimeRange
}

// ConvertToIssueTime returns the issue time that stands for unixMilliseconds in the range of floor.
// It stops in the year 2109, so that a wrong clock leaves half of the range unused.
func ConvertToIssueTime(floor, unixMilliseconds uint64) uint64 {
	return computeIssueTimeOffset(floor) + min(unixMilliseconds, issueTimeRange/2)
}

// ConvertToClockTime is the inverse of ConvertToIssueTime, for any range.
func ConvertToClockTime(issueTime uint64) (unixMilliseconds uint64) {
	return issueTime - computeIssueTimeOffset(issueTime)
}

// ConvertToIssueTimeBound is ConvertToIssueTime without its limit.
func ConvertToIssueTimeBound(floor, unixMilliseconds uint64) uint64 {
	return computeIssueTimeOffset(floor) + unixMilliseconds
}

// computeIssueTimeOffset returns the start of the range that holds floor. Stored format 5 has floors inside a range.
func computeIssueTimeOffset(floor uint64) uint64 {
	if floor < MaxClockIssueTime+issueTimeRange {
		return 0
	}
	return floor - (floor-MaxClockIssueTime)%issueTimeRange
}

// deriveReuseTimes returns the Lineage.ReuseTimes of next. If hasUnknownRemovals, any name may have been used.
// maxRecreationFloor is that of the Succession.
func (t *Topology) deriveReuseTimes(next *Topology, hasUnknownRemovals bool, maxRecreationFloor uint64) map[cell.TileID]uint64 {
	floors := map[cell.TileID]uint64{}
	maps.Copy(floors, t.Lineage.ReuseTimes)
	for name := range t.RoutesByTile {
		if id := NewTileID(name); next.RoutesByTile[name] == nil {
			floors[id] = ComputeIssueTimeLimit(floors[id])
		}
	}
	unusedFloor := max(t.findUnusedFloor(), ComputeIssueTimeLimit(maxRecreationFloor))
	for name := range next.RoutesByTile {
		id := NewTileID(name)
		switch _, wasRemoved := floors[id]; {
		case t.RoutesByTile[name] != nil:
		case wasRemoved:
			floors[id] = unusedFloor
		case hasUnknownRemovals:
			floors[id] = ComputeIssueTimeLimit(0) // The releases that left no entry had no claims.
		}
	}
	return floors
}

// findUnusedFloor returns a bound of the issue times that the tiles of the lineage have admitted, apart from their recreated logs.
func (t *Topology) findUnusedFloor() (unusedFloor uint64) {
	// The entry of a removed tile is above its last range.
	for _, floor := range t.Lineage.ReuseTimes {
		unusedFloor = max(unusedFloor, floor)
	}
	for name := range t.RoutesByTile {
		unusedFloor = max(unusedFloor, ComputeIssueTimeLimit(t.Lineage.ReuseTimes[NewTileID(name)]))
	}
	return unusedFloor
}
