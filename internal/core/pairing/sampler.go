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
// If both writers state when they observed their readings, those times count instead (dated.go). Two such readings that are
// a second or more apart, as those of one moving train are when a feed hands it to the next tile, are no pair.
// An expired reading is in no new pair.
//
// Two successive readings of a tile give the cell's velocity. That times the skew of a pair is its drift, which is no bias.
//
// Nothing is logged. A new owner starts with one pair for each cell that holds two readings, timed by their timestamps.
// Both tiles of an overlap sample it, so its history outlasts the failure of either.
package pairing

import (
	"cmp"
	"maps"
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

// The memory of an entry of Sampler.cells, of one of Sampler.series, of a bucket, and of a datedReading with its pair.
const cellStateBytes, seriesBytes, bucketBytes, datedReadingBytes = 208, 64, 120, 136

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
	// endedPairs has the cells that have lost a reading before their velocity was known.
	endedPairs map[cellKey]endedPair
	// bucketCapacity is the sum of the capacities of series.
	bucketCapacity int
	// datedBytes is the memory of every cellState.dated.
	datedBytes int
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
	// lead is the time of the neighbour's reading in last minus that of this tile's.
	lead time.Duration
	// isSkewUnknown lets any later reading replace last, which has a reading whose timestamp is in the future.
	isSkewUnknown bool
	// velocity is what each second of lead adds to a difference, if hasVelocity. interval is between the two readings that gave it.
	velocity    float64
	interval    time.Duration
	hasVelocity bool
	// dated is set while both readings have a time of observation.
	dated *datedState
}

// NewSampler returns a sampler that follows the changes of tile from now on.
func NewSampler(tile *section.Tile, clock *timer.Clock) *Sampler {
	s := &Sampler{tile: tile, clock: clock, cells: map[cellKey]cellState{}, series: map[seriesKey]*series{}, endedPairs: map[cellKey]endedPair{}}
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

func (r readings) isComparable() bool { return r[0].Origin != 0 && r[1].Origin != 0 }

func (r readings) isDated() bool { return r[0].ObservedAtMs != 0 && r[1].ObservedAtMs != 0 }

func (r readings) getValues() [2]cell.Value { return [2]cell.Value{r[0].Value, r[1].Value} }

// computeDelay returns how long before its write reading was observed, or 0 if it does not say.
func computeDelay(reading cell.Entry) time.Duration {
	if reading.ObservedAtMs == 0 {
		return 0
	}
	const maxDelayMs = uint64(MaxWindow / time.Millisecond)
	writtenAtMs := reading.Timestamp / 1000
	return time.Duration(min(writtenAtMs-min(reading.ObservedAtMs, writtenAtMs), maxDelayMs)) * time.Millisecond
}

// border is a cell as one overlap carries it.
type border struct {
	*section.Cell
	overlap *topology.LocalOverlap
}

// computeDifference returns the second tile's reading minus the first's, in overlap coordinates.
func (b border) computeDifference(compared [2]cell.Value) float64 {
	first, second := compared[0], compared[1]
	if !b.overlap.IsCoordinator {
		first, second = second, first
	}
	if b.Field.Type == cell.KindNumber {
		return min(max(second.Number()-first.Number(), -maxDifference), maxDifference)
	}
	restriction, modulus := getRestriction(b.overlap, b.Strip.LocalStrip, b.Field), b.Field.Modulus
	return float64(sheaf.ReduceSigned(restriction[1].Apply(second.Integer(), modulus)-restriction[0].Apply(first.Integer(), modulus), modulus))
}

func getRestriction(overlap *topology.LocalOverlap, strip *topology.LocalStrip, field *topology.Field) sheaf.Restriction {
	return overlap.GetRestriction(slices.Index(overlap.Strips, strip), field)
}

func (s *Sampler) recordChange(c *section.Cell, previous cell.Register) {
	if !IsMeasured(c.Field) || !previous.HasConflict() && !c.Register().HasConflict() && len(s.endedPairs) == 0 {
		return
	}
	for _, overlap := range c.Strip.Overlaps {
		own, neighbour := c.Strip.Origin, c.Strip.Members[c.Strip.MemberIndexes[overlap.NeighbourID]].Origin
		s.updateBorder(border{c, overlap}, findReadings(previous, own, neighbour), findReadings(c.Register(), own, neighbour))
	}
}

func (s *Sampler) updateBorder(current border, before, after readings) {
	key := cellKey{current.Cell, current.overlap.Index}
	state, exists := s.cells[key]
	if !before.isComparable() {
		s.completeEndedPair(current, key, before, after)
	}
	if !before.isComparable() && !after.isComparable() {
		s.dropDated(&state)
		delete(s.cells, key)
		return
	}
	if !exists {
		state.arrivalTimes = [2]time.Duration{s.estimateArrival(before[0]), s.estimateArrival(before[1])}
		if before.isDated() {
			s.updateDated(current, &state, before, before)
		} else if before.isComparable() {
			s.pairReadings(current, &state, before, true)
		}
	}
	if !after.isComparable() {
		s.keepEndedPair(key, &state, before, after)
		s.dropDated(&state)
		delete(s.cells, key)
		return
	}
	state.updateVelocity(current, before, after)
	if state.isPaired[0] || state.isPaired[1] {
		s.completeDrift(current, &state, &state.last, state.lead)
	}
	if after.isDated() {
		s.updateDated(current, &state, before, after)
		state.isSkewUnknown = false
		s.cells[key] = state
		return
	}
	s.dropDated(&state)
	for side := range after {
		if after[side].Version != before[side].Version {
			state.arrivalTimes[side], state.isPaired[side] = s.clock.Now, false
		}
	}
	switch {
	case !state.isPaired[0] && !state.isPaired[1]:
		s.pairReadings(current, &state, after, false)
	case state.isPaired[0] && state.isPaired[1]:
	case state.isSkewUnknown || (state.arrivalTimes[0]-state.arrivalTimes[1]).Abs() < state.last.skew:
		s.removePair(current, state.last)
		s.pairReadings(current, &state, after, false)
	}
	if after != before || !exists {
		state.isSkewUnknown = !exists && !before.isDated() && max(before[0].Timestamp, before[1].Timestamp) > s.clock.Wall
	}
	s.cells[key] = state
}

// estimateArrival returns the node time of a reading's timestamp, which is at most now.
func (s *Sampler) estimateArrival(reading cell.Entry) time.Duration {
	const maxAge = uint64(2 * MaxWindow / time.Microsecond)
	age := s.clock.Wall - min(reading.Timestamp, s.clock.Wall)
	return s.clock.Now - time.Duration(min(age, maxAge))*time.Microsecond
}

func (s *Sampler) pairReadings(current border, state *cellState, compared readings, isLoaded bool) {
	times := state.arrivalTimes
	state.last = pair{
		time: min(times[0], times[1]), skew: (times[0] - times[1]).Abs(), isLoaded: isLoaded,
		difference: current.computeDifference(compared.getValues()),
	}
	state.lead, state.isPaired = times[1]-computeDelay(compared[1])-times[0]+computeDelay(compared[0]), [2]bool{true, true}
	state.setDrift(&state.last, state.lead)
	s.addPair(current, state.last)
}

func (s *Sampler) addPair(current border, added pair) {
	if s.clock.Now-added.time <= MaxWindow {
		added.opposite = computeOpposite(added.difference, float64(current.Field.Modulus))
		pairs := s.getSeries(current)
		s.bucketCapacity -= cap(*pairs)
		pairs.addPair(added, s.clock.Now)
		s.bucketCapacity += cap(*pairs)
	}
}

func (s *Sampler) removePair(current border, removed pair) {
	if s.clock.Now-removed.time <= MaxWindow {
		removed.opposite = computeOpposite(removed.difference, float64(current.Field.Modulus))
		s.getSeries(current).removePair(removed)
	}
}

func (s *Sampler) dropDated(state *cellState) {
	if state.dated != nil {
		s.datedBytes -= state.dated.countBytes()
		state.dated = nil
	}
}

// CountBytes returns about the memory of s, in constant time.
func (s *Sampler) CountBytes() uint64 {
	return uint64(cellStateBytes*(len(s.cells)+len(s.endedPairs)) + seriesBytes*len(s.series) + bucketBytes*s.bucketCapacity + s.datedBytes)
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
	maps.DeleteFunc(s.endedPairs, func(_ cellKey, ended endedPair) bool { return s.clock.Now-ended.last.time > MaxWindow })
	for key, pairs := range s.series {
		field := s.tile.Local.FieldsByID[key.field]
		if field == nil || len(*pairs) == 0 || s.clock.Now-(*pairs)[len(*pairs)-1].newest > MaxWindow {
			s.bucketCapacity -= cap(*pairs)
			delete(s.series, key)
			continue
		}
		summary := Summary{Overlap: s.tile.Overlaps[key.overlapIndex], Strip: s.tile.Strips[key.stripIndex].LocalStrip, Field: field}
		summary.Statistics = pairs.summarizeSince(s.clock.Now-window, float64(field.Modulus))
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
