// Package pairing measures how far the readings of a tile are from those of its neighbours.
//
// The spread of a cell is no such measurement: a train moves on after one tile has stopped reporting it, and its key is
// deleted a moment later. A Sampler therefore pairs the readings as they arrive, and keeps the differences:
//
//	this tile    A6      A7      A8      A9
//	neighbour           B7      B8      B9      B10     B11
//	pairs               A7-B7   A8-B8   A9-B9
//
// Each reading is in at most one pair, so B10 is compared with nothing. B7 is paired with A6 at first, and that pair is
// replaced when the nearer A7 arrives. Times are those of arrival on this node's monotonic clock. Only the earlier
// reading of a cell's first pair is timed by its timestamp, so that a cell with one reading needs no state. A wrong clock
// can cost that pair.
//
// An expired reading is in no new pair. Neither are two readings whose writers state that they were observed a second
// or more apart, as those of one moving train are when a feed hands it to the next tile.
//
// Nothing is logged. A new owner starts with one pair for each cell that holds two readings, timed by their timestamps.
// Both tiles of an overlap sample it, so its history outlasts the failure of either.
package pairing

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxDifference keeps the sums of squared differences finite, also in the smallest residual unit.
const maxDifference = 1e50

const maxObservationSkewMs = 1000

// The memory of an entry of Sampler.cells, of one of Sampler.series, and of a bucket.
const cellStateBytes, seriesBytes, bucketBytes = 128, 64, 48

// IsMeasured reports whether the readings of field are paired.
func IsMeasured(field *topology.Field) bool {
	return field.SupersedesOwn && field.Type != cell.KindText
}

// Sampler pairs the readings of one tile.
type Sampler struct {
	tile  *section.Tile
	clock *timer.Clock
	// cells has an entry for each cell and overlap whose two tiles both have a reading, once scan has ended.
	cells  map[cellKey]cellState
	series map[seriesKey]*series
	// bucketCapacity is the sum of the capacities of series.
	bucketCapacity int
	// scan finds the cells that were loaded and have not changed.
	scan section.Scan
}

type cellKey struct {
	cell         *section.Cell
	overlapIndex int
}

type seriesKey struct {
	overlapIndex, stripIndex int32
	field                    topology.FieldID
}

// cellState describes two readings, this tile's first.
type cellState struct {
	arrivalTimes [2]time.Duration
	// isPaired marks the readings that are in last.
	isPaired [2]bool
	last     pair
	// isSkewUnknown lets any later reading replace last, which has a reading whose timestamp is in the future.
	isSkewUnknown bool
}

// NewSampler returns a sampler that follows the changes of tile from now on.
func NewSampler(tile *section.Tile, clock *timer.Clock) *Sampler {
	s := &Sampler{tile: tile, clock: clock, cells: map[cellKey]cellState{}, series: map[seriesKey]*series{}}
	s.scan = section.NewScan(tile.Strips)
	tile.OnReadingChange = s.recordChange
	return s
}

// readings holds the entries of this tile and of a neighbour. One without a value is zero.
type readings [2]cell.Entry

func findReadings(register cell.Register, own, neighbour cell.TileID) (found readings) {
	for entry := range register.Entries() {
		switch {
		case entry.IsExpired:
		case entry.Value.Kind != cell.KindInteger && entry.Value.Kind != cell.KindNumber:
		case entry.Origin == own:
			found[0] = entry
		case entry.Origin == neighbour:
			found[1] = entry
		}
	}
	return found
}

func (r readings) isComparable() bool {
	earlier, later := min(r[0].ObservedAtMs, r[1].ObservedAtMs), max(r[0].ObservedAtMs, r[1].ObservedAtMs)
	return r[0].Origin != 0 && r[1].Origin != 0 && (earlier == 0 || later-earlier < maxObservationSkewMs)
}

// border is a cell as one overlap carries it.
type border struct {
	*section.Cell
	overlap *topology.LocalOverlap
}

// computeDifference returns the second tile's reading minus the first's, in overlap coordinates.
func (b border) computeDifference(compared readings) float64 {
	first, second := compared[0].Value, compared[1].Value
	if !b.overlap.IsCoordinator {
		first, second = second, first
	}
	if b.Field.Type == cell.KindNumber {
		return min(max(second.Number()-first.Number(), -maxDifference), maxDifference)
	}
	maps, modulus := getRestriction(b.overlap, b.Strip.LocalStrip, b.Field), b.Field.Modulus
	return float64(sheaf.ReduceSigned(maps[1].Apply(second.Integer(), modulus)-maps[0].Apply(first.Integer(), modulus), modulus))
}

func getRestriction(overlap *topology.LocalOverlap, strip *topology.LocalStrip, field *topology.Field) sheaf.Restriction {
	return overlap.GetRestriction(slices.Index(overlap.Strips, strip), field)
}

func (s *Sampler) recordChange(c *section.Cell, previous cell.Register) {
	if !IsMeasured(c.Field) || !previous.HasConflict() && !c.Register().HasConflict() {
		return
	}
	for _, overlap := range c.Strip.Overlaps {
		own, neighbour := c.Strip.Origin, c.Strip.Members[c.Strip.MemberIndexes[overlap.NeighbourID]].Origin
		s.updateBorder(border{c, overlap}, findReadings(previous, own, neighbour), findReadings(c.Register(), own, neighbour))
	}
}

func (s *Sampler) updateBorder(current border, before, after readings) {
	key := cellKey{current.Cell, current.overlap.Index}
	if !before.isComparable() && !after.isComparable() {
		delete(s.cells, key)
		return
	}
	state, exists := s.cells[key]
	if !exists {
		state.arrivalTimes = [2]time.Duration{s.estimateArrival(before[0]), s.estimateArrival(before[1])}
		if before.isComparable() {
			s.pairReadings(current, &state, before)
		}
	}
	if !after.isComparable() {
		delete(s.cells, key)
		return
	}
	for side := range after {
		if after[side].Version != before[side].Version {
			state.arrivalTimes[side], state.isPaired[side] = s.clock.Now, false
		}
	}
	switch {
	case !state.isPaired[0] && !state.isPaired[1]:
		s.pairReadings(current, &state, after)
	case state.isPaired[0] && state.isPaired[1]:
	case state.isSkewUnknown || (state.arrivalTimes[0]-state.arrivalTimes[1]).Abs() < state.last.skew:
		if s.clock.Now-state.last.time <= MaxWindow {
			s.getSeries(current).removePair(state.last)
		}
		s.pairReadings(current, &state, after)
	}
	if after != before || !exists {
		state.isSkewUnknown = !exists && max(before[0].Timestamp, before[1].Timestamp) > s.clock.Wall
	}
	s.cells[key] = state
}

// estimateArrival returns the node time of a reading's timestamp, which is at most now.
func (s *Sampler) estimateArrival(reading cell.Entry) time.Duration {
	const maxAge = uint64(2 * MaxWindow / time.Microsecond)
	age := s.clock.Wall - min(reading.Timestamp, s.clock.Wall)
	return s.clock.Now - time.Duration(min(age, maxAge))*time.Microsecond
}

func (s *Sampler) pairReadings(current border, state *cellState, compared readings) {
	times := state.arrivalTimes
	state.last, state.isPaired = pair{min(times[0], times[1]), (times[0] - times[1]).Abs(), current.computeDifference(compared)}, [2]bool{true, true}
	if s.clock.Now-state.last.time <= MaxWindow {
		pairs := s.getSeries(current)
		s.bucketCapacity -= cap(*pairs)
		pairs.addPair(state.last, s.clock.Now)
		s.bucketCapacity += cap(*pairs)
	}
}

// CountBytes returns about the memory of s, in constant time.
func (s *Sampler) CountBytes() uint64 {
	return uint64(cellStateBytes*len(s.cells) + seriesBytes*len(s.series) + bucketBytes*s.bucketCapacity)
}

func (s *Sampler) getSeries(current border) *series {
	key := seriesKey{int32(current.overlap.Index), int32(current.Strip.Index), current.Field.ID}
	if s.series[key] == nil {
		s.series[key] = new(series)
	}
	return s.series[key]
}

// ContinueScan pairs the readings of up to maxCount more loaded cells. Summarize lacks some until isDone.
func (s *Sampler) ContinueScan(maxCount int) (count int, isDone bool) {
	isDone = s.scan.Continue(maxCount, func(c *section.Cell) {
		count++
		s.recordChange(c, c.Register())
	})
	return count, isDone
}

// Summary describes the pairs of one overlap, strip and field.
type Summary struct {
	Overlap *topology.LocalOverlap
	Strip   *topology.LocalStrip
	Field   *topology.Field
	// IsReversed holds the Reversed of the first and of the second tile's restriction map.
	IsReversed [2]bool
	Statistics
}

// Summarize describes the pairs whose older reading is within window, in the order of overlap, strip and field ID.
func (s *Sampler) Summarize(window time.Duration) (summaries []Summary) {
	for key, pairs := range s.series {
		field := s.tile.Local.FieldsByID[key.field]
		if field == nil || len(*pairs) == 0 || s.clock.Now-(*pairs)[len(*pairs)-1].newest > MaxWindow {
			s.bucketCapacity -= cap(*pairs)
			delete(s.series, key)
			continue
		}
		summary := Summary{Overlap: s.tile.Overlaps[key.overlapIndex], Strip: s.tile.Strips[key.stripIndex].LocalStrip, Field: field}
		summary.Statistics = pairs.summarizeSince(s.clock.Now - window)
		if summary.Count > 0 {
			restriction := getRestriction(summary.Overlap, summary.Strip, field)
			summary.IsReversed = [2]bool{restriction[0].Reversed, restriction[1].Reversed}
			summaries = append(summaries, summary)
		}
	}
	slices.SortFunc(summaries, func(a, b Summary) int {
		return cmp.Or(a.Overlap.Index-b.Overlap.Index, a.Strip.Index-b.Strip.Index, cmp.Compare(a.Field.ID, b.Field.ID))
	})
	return summaries
}
