package expiry

import (
	"slices"
	"time"
)

// A value that arrives long after its timestamp was delayed on its way, or its writer's wall clock is behind this node's. No sender can
// report a delay in the network, so the value is unproved until a round trip to the writer's node has shown the second cause:
//
//	A -> B   value(timestamp 12:00:00)        arrives at 13:00:00 by B's clock, and is overdue at once
//	B -> A   Probe                            at 13:00:00
//	A -> B   ProbeReply(WallClock 12:00:00)   B's clock leads by an hour, so the value is new
//
// B reuses that lead for A's later values. A delay of the probe lowers the lead, so no delay makes a value look younger.

const (
	// measurementTimeout is how long a value waits for a measurement. It then stays unproved.
	measurementTimeout = 10 * time.Second
	lateArrivalBytes   = 24
)

// lateArrival is obsolete once value has another timestamp. arrivedAt is a node time.
type lateArrival struct {
	value     *heldValue
	timestamp uint64
	arrivedAt time.Duration
}

// isLate reports that this node's wall clock is more than maxTransitDuration beyond timestamp.
func (t *Tracker) isLate(timestamp uint64) bool {
	return t.clock.Wall > timestamp+uint64(maxTransitDuration.Microseconds())
}

func (t *Tracker) handleLateArrival(v *heldValue) {
	var clockLead uint64
	// A lead of up to maxDelay makes no value overdue within its TTL, so a loaded cluster sends no probes.
	if t.clock.Wall > v.timestamp+uint64(maxDelay.Microseconds()) {
		clockLead, _ = t.owner.MeasureClockLead(v.cell.Strip, v.origin)
		if !t.isLate(v.timestamp + clockLead) {
			return
		}
		t.lateArrivals = append(t.lateArrivals, lateArrival{v, v.timestamp, t.clock.Now})
	}
	v.isLateArrival = true
	t.setOverdueTime(v, t.computeOverdueTime(v, clockLead))
}

// correctLateArrivals applies the measurements that have begun since the arrivals.
func (t *Tracker) correctLateArrivals() {
	now := t.clock.Now
	if t.lateArrivals == nil || now < t.correctedAt+stepInterval {
		return
	}
	t.correctedAt = now
	var measured *heldValue
	var clockLead uint64
	var measuredAt time.Duration
	t.lateArrivals = slices.DeleteFunc(t.lateArrivals, func(arrival lateArrival) bool {
		v := arrival.value
		if v.timestamp != arrival.timestamp || !v.isLateArrival || now > arrival.arrivedAt+measurementTimeout {
			return true
		}
		if measured == nil || measured.origin != v.origin || measured.cell.Strip != v.cell.Strip {
			measured = v
			clockLead, measuredAt = t.owner.MeasureClockLead(v.cell.Strip, v.origin)
			if t.isLate(v.timestamp + clockLead + uint64((now - arrival.arrivedAt).Microseconds())) {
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
