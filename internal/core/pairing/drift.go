package pairing

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// An undated reading may be older than its write, which looks like a bias if the values move one way. Its pair allows for a delay of
// assumedDelay, or of assumedDelayIntervalCount intervals between two readings if that is less. A verdict needs twice that motion.
const assumedDelay, assumedDelayIntervalCount = 500 * time.Millisecond, 2

// setDrift takes a pair that is in no series.
func (c *cellState) setDrift(added *pair, lead time.Duration) {
	computeMotion := func(duration time.Duration) float64 {
		return min(max(c.velocity*duration.Seconds(), -maxDifference), maxDifference)
	}
	added.drift, added.hasDrift = computeMotion(lead), c.hasVelocity
	if !added.isDated {
		added.delayDrift = computeMotion(min(c.interval, assumedDelay/assumedDelayIntervalCount) * assumedDelayIntervalCount)
	}
}

// updateVelocity uses the successive readings of one tile, whose times come from one clock.
func (c *cellState) updateVelocity(current border, before, after readings) {
	for side := range after {
		if before[side].Origin == 0 || after[side].Version == before[side].Version {
			continue
		}
		interval := computeInterval(before[side], after[side])
		if interval <= 0 {
			continue
		}
		previous := after
		previous[side] = before[side]
		change := current.computeDifference(after.getValues()) - current.computeDifference(previous.getValues())
		if modulus := current.Field.Modulus; modulus != 0 {
			change = math.Remainder(change, float64(modulus))
		}
		// A later reading of the neighbour increases the lead, and one of this tile decreases it.
		c.velocity, c.interval, c.hasVelocity = float64(2*side-1)*change/interval.Seconds(), interval, true
	}
}

// computeInterval returns the time from one reading of a tile to its next.
func computeInterval(earlier, later cell.Entry) time.Duration {
	if earlier.ObservedAtMs != 0 && later.ObservedAtMs != 0 {
		return time.Duration(int64(later.ObservedAtMs-earlier.ObservedAtMs)) * time.Millisecond
	}
	return time.Duration(int64(later.Timestamp-earlier.Timestamp)) * time.Microsecond
}

// completeDrift gives the drift to a pair that was added before the cell's velocity was known.
func (s *Sampler) completeDrift(current border, state *cellState, added *pair, lead time.Duration) {
	if state.hasVelocity && !added.hasDrift {
		s.removePair(current, *added)
		state.setDrift(added, lead)
		s.addPair(current, *added)
	}
}

// endedPair is the last pair of a cell, as after a handover with one reading of each tile.
// The next reading of the remaining tile gives its drift.
type endedPair struct {
	last     pair
	lead     time.Duration
	compared readings
}

func (s *Sampler) keepEndedPair(key cellKey, state *cellState, before, after readings) {
	ended := endedPair{state.last, state.lead, before}
	if state.dated != nil {
		for _, reading := range state.dated[0] {
			if reading.isPaired() {
				ended.last, ended.lead = reading.match.pair, reading.match.lead
			}
		}
	}
	if !ended.last.hasDrift && ended.lead != 0 && after != (readings{}) {
		s.endedPairs[key] = ended
	}
}

func (s *Sampler) completeEndedPair(current border, key cellKey, before, after readings) {
	ended, exists := s.endedPairs[key]
	if !exists || before == after {
		return
	}
	delete(s.endedPairs, key)
	next := ended.compared
	for side := range next {
		if before[side].Origin != 0 && after[side].Origin != 0 {
			next[side] = after[side]
		}
	}
	var state cellState
	state.updateVelocity(current, ended.compared, next)
	s.completeDrift(current, &state, &ended.last, ended.lead)
}
