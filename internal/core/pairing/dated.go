package pairing

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// maxDatedCount bounds the readings of one tile that wait for those of a delayed neighbour: 8 s at four a second.
const maxDatedCount = 32

// datedReading is a reading with an ObservedAtMs. Its Value is an integer or a number, so it refers to no register.
type datedReading struct {
	value        cell.Value
	observedAtMs uint64
	arrivalTime  time.Duration
	// match is shared with the other reading of the pair.
	match *datedPair
}

type datedPair struct {
	pair
	// lead is the neighbour's time of observation minus this tile's.
	lead       time.Duration
	isReplaced bool
}

func (r *datedReading) isPaired() bool { return r.match != nil && !r.match.isReplaced }

func (r *datedReading) computeDistanceMs(other *datedReading) uint64 {
	return max(r.observedAtMs, other.observedAtMs) - min(r.observedAtMs, other.observedAtMs)
}

// datedState holds the readings that a later one may still be nearest to, this tile's first, in the order of arrival.
type datedState [2][]datedReading

func (d *datedState) countBytes() int { return datedReadingBytes * (cap(d[0]) + cap(d[1])) }

// updateDated pairs the readings of a cell by their times of observation. Both of after have one.
func (s *Sampler) updateDated(current border, state *cellState, before, after readings) {
	if state.dated == nil {
		state.dated = new(datedState)
		for side, reading := range before {
			// A reading that is in a pair by arrival must not be in a second one.
			if reading.ObservedAtMs != 0 && !state.isPaired[side] {
				s.addDated(current, state, side, reading, state.arrivalTimes[side])
			}
		}
	}
	for side, reading := range after {
		if reading.Version != before[side].Version {
			state.arrivalTimes[side] = s.clock.Now
			s.addDated(current, state, side, reading, s.clock.Now)
		}
	}
	for _, history := range state.dated {
		for index := range history {
			if reading := &history[index]; reading.isPaired() {
				s.completeDrift(current, state, &reading.match.pair, reading.match.lead)
			}
		}
	}
	// If a reading without a time follows, the other tile's present one has had its turn.
	state.isPaired, state.last = [2]bool{true, true}, pair{hasDrift: true}
}

func (s *Sampler) addDated(current border, state *cellState, side int, entry cell.Entry, arrivalTime time.Duration) {
	added, others := datedReading{value: entry.Value, observedAtMs: entry.ObservedAtMs, arrivalTime: arrivalTime}, state.dated[1-side]
	nearestIndex := 0
	for index := range others {
		if added.computeDistanceMs(&others[index]) <= added.computeDistanceMs(&others[nearestIndex]) {
			nearestIndex = index
		}
	}
	if len(others) > 0 && added.computeDistanceMs(&others[nearestIndex]) < maxObservationSkewMs {
		var compared [2]*datedReading
		compared[side], compared[1-side] = &added, &others[nearestIndex]
		s.pairDated(current, state, compared)
	}
	s.datedBytes -= state.dated.countBytes()
	// A tile's times of observation do not decrease, so no later reading is nearer to those before nearestIndex.
	state.dated[1-side] = slices.Delete(others, 0, nearestIndex)
	history := state.dated[side]
	state.dated[side] = append(slices.Delete(history, 0, max(len(history)+1-maxDatedCount, 0)), added)
	s.datedBytes += state.dated.countBytes()
}

// pairDated does nothing if one of compared is in a pair that is at least as near. At most one is in a pair.
func (s *Sampler) pairDated(current border, state *cellState, compared [2]*datedReading) {
	lead := time.Duration(int64(compared[1].observedAtMs-compared[0].observedAtMs)) * time.Millisecond
	for _, reading := range compared {
		if !reading.isPaired() {
			continue
		}
		if reading.match.skew <= lead.Abs() {
			return
		}
		reading.match.isReplaced = true
		s.removePair(current, reading.match.pair)
	}
	match := &datedPair{lead: lead, pair: pair{
		time: min(compared[0].arrivalTime, compared[1].arrivalTime), skew: lead.Abs(), isDated: true,
		difference: current.computeDifference([2]cell.Value{compared[0].value, compared[1].value}),
	}}
	state.setDrift(&match.pair, lead)
	compared[0].match, compared[1].match = match, match
	s.addPair(current, match.pair)
}
