package expiry

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A value that arrives long after its timestamp was delayed on its way, or its writer's wall clock is behind this node's. No sender can
// report a delay in the network, so the value is unproved until a round trip to the writer's node has shown the second cause:
//
//	A -> B   value(timestamp 12:00:00)        arrives at 13:00:00 by B's clock, and is overdue at once
//	B -> A   Probe                            at 13:00:00
//	A -> B   ProbeReply(WallClock 12:00:00)   B's clock leads by an hour, so the value is new
//
// B reuses that lead for A's later values. A delay of the probe lowers the lead, so no delay makes a value look younger.
//
// A writer's clock that is ahead would hide a delay. A timestamp in the future shows such a clock, and the writer's later values
// are then late by that negative lead. Only the first value of such a writer in fastClockDuration can hide a delay (K264).

const (
	// measurementTimeout is how long a value waits for a measurement. It then stays unproved.
	measurementTimeout = 10 * time.Second
	lateArrivalBytes   = 24
	// fastClockDuration is how long a fastClock outlasts the last value that fits it.
	fastClockDuration = time.Minute
	fastClockBytes    = 32
	// maxRaiseMicroseconds is the most by which a timestamp that was raised above its cell's earlier ones is taken to exceed them.
	maxRaiseMicroseconds = 1000
)

// fastClock is the negative lead of this node's wall clock over a writer's timestamps, in microseconds, at the node time observedAt.
type fastClock struct {
	lead       int64
	observedAt time.Duration
}

// lateArrival is obsolete once value has another timestamp. arrivedAt is a node time.
type lateArrival struct {
	value     *heldValue
	timestamp uint64
	arrivedAt time.Duration
}

// measureLag returns the microseconds by which this node's wall clock is beyond timestamp.
func (t *Tracker) measureLag(timestamp uint64) int64 { return int64(t.clock.Wall - timestamp) }

// isLate reports that clockLead leaves more than maxTransitDuration of the lag of timestamp unexplained.
func (t *Tracker) isLate(timestamp uint64, clockLead int64) bool {
	return t.measureLag(timestamp) > clockLead+maxTransitDuration.Microseconds()
}

// observeFastClock takes an arriving version, and the register of its cell before.
func (t *Tracker) observeFastClock(version cell.Version, previous cell.Register) {
	lag := t.measureLag(version.Timestamp)
	if lag >= -maxTransitDuration.Microseconds() || version.Timestamp <= previous.ComputeNextTimestamp(0)+maxRaiseMicroseconds {
		return
	}
	if lead := t.getAssumedLead(version.Origin); !t.isLate(version.Timestamp, lead) {
		if t.fastClocks == nil {
			t.fastClocks = map[cell.TileID]fastClock{}
		}
		t.fastClocks[version.Origin] = fastClock{min(lead, lag), t.clock.Now}
	}
}

// getAssumedLead returns the lead over the clock of origin that holds without a measurement. It is at most 0.
func (t *Tracker) getAssumedLead(origin cell.TileID) int64 {
	observed, isFast := t.fastClocks[origin]
	if isFast && t.clock.Now-observed.observedAt > fastClockDuration {
		delete(t.fastClocks, origin)
		return 0
	}
	return observed.lead
}

// estimateClockLead is Owner.MeasureClockLead, and at least getAssumedLead.
func (t *Tracker) estimateClockLead(v *heldValue, lag int64) (lead int64, measuredAt time.Duration) {
	assumedLead := t.getAssumedLead(v.origin)
	if lead, measuredAt = t.owner.MeasureClockLead(v.cell.Strip, v.origin, lag); measuredAt == 0 {
		return assumedLead, 0
	}
	return max(lead, assumedLead), measuredAt
}

func (t *Tracker) handleLateArrival(v *heldValue) {
	clockLead, _ := t.estimateClockLead(v, t.measureLag(v.timestamp))
	if t.isLate(v.timestamp, clockLead) {
		v.isLateArrival, t.lateArrivals = true, append(t.lateArrivals, lateArrival{v, v.timestamp, t.clock.Now})
		t.setOverdueTime(v, t.computeOverdueTime(v, clockLead))
	}
}

// correctLateArrivals applies the measurements that have begun since the arrivals.
func (t *Tracker) correctLateArrivals() {
	now := t.clock.Now
	if t.lateArrivals == nil || now < t.correctedAt+stepInterval/2 {
		return
	}
	t.correctedAt = now
	var measured *heldValue
	var clockLead int64
	var measuredAt time.Duration
	t.lateArrivals = slices.DeleteFunc(t.lateArrivals, func(arrival lateArrival) bool {
		v := arrival.value
		if v.timestamp != arrival.timestamp || !v.isLateArrival || now > arrival.arrivedAt+measurementTimeout {
			return true
		}
		if measured == nil || measured.origin != v.origin || measured.cell.Strip != v.cell.Strip {
			measured = v
			heldMicroseconds := (now - arrival.arrivedAt).Microseconds()
			clockLead, measuredAt = t.estimateClockLead(v, t.measureLag(v.timestamp)-heldMicroseconds)
			if t.isLate(v.timestamp, clockLead+heldMicroseconds) {
				t.owner.LocateWriter(v.cell.Strip, v.origin)
			}
		}
		if measuredAt < arrival.arrivedAt {
			return false
		}
		if overdueAt := t.computeOverdueTime(v, clockLead); overdueAt != v.overdueAt {
			t.setOverdueTime(v, overdueAt)
		}
		return true
	})
	if len(t.lateArrivals) == 0 {
		t.lateArrivals = nil
	}
}
