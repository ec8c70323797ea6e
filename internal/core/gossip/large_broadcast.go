package gossip

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// The broadcasts of a large request queue behind each other, and exhaust the gossip budget.
// Neither is a fault, so neither may make the request travel hop by hop (P7).

const (
	// minLargeBytes is the size of the cells from which a broadcast counts as large.
	minLargeBytes = 8 << 10
	// The large broadcasts in flight prolong each timeout, by at most maxQueueDelay, which they reach at getFullQueueBytes.
	minFullQueueBytes = 256 << 10
	maxFullQueueBytes = 1 << 20
	maxQueueDelay     = 250 * time.Millisecond
	// maxDeliveryWait bounds the wait for the gossip budget. Under a lasting overload, the overlaps
	// are cheaper, because they send only the latest state of each cell.
	maxDeliveryWait = 1500 * time.Millisecond
	// A delivery waits for the budget only while large broadcasts leave at most maxLargeSendInterval apart.
	// Otherwise the overlaps are spending it.
	maxLargeSendInterval = 2 * link.BurstDuration
)

type largeBroadcasts struct {
	// inFlightBytes counts the large broadcasts that await an acknowledgement.
	inFlightBytes int
	// waitsForBudgetUntil is maxLargeSendInterval after the last large broadcast was sent.
	waitsForBudgetUntil time.Duration
}

func (b *Broadcaster) getFullQueueBytes() int {
	return min(max(b.link.Budgets[wire.ClassGossip].GetBurstBytes()/2, minFullQueueBytes), maxFullQueueBytes)
}

// beginAttempt counts an attempt of d, and returns the time that the large broadcasts in flight add to its timeout.
func (b *Broadcaster) beginAttempt(d *delivery) time.Duration {
	if size := len(d.message.Cells); size >= minLargeBytes {
		d.inFlightBytes, b.inFlightBytes, b.waitsForBudgetUntil = size, b.inFlightBytes+size, b.clock.Now+maxLargeSendInterval
	}
	return min(time.Duration(b.inFlightBytes)*maxQueueDelay/time.Duration(b.getFullQueueBytes()), maxQueueDelay)
}

// endAttempt runs when d is acknowledged or times out.
func (b *Broadcaster) endAttempt(d *delivery) {
	delete(b.deliveries, d.message.BroadcastID)
	b.inFlightBytes, d.inFlightBytes = b.inFlightBytes-d.inFlightBytes, 0
}

// waitsForBudget reports that d outlasts an exhausted gossip budget. The overlaps would need far more of it for a contended cell.
func (b *Broadcaster) waitsForBudget(d *delivery) bool {
	return d.message.Kind != wire.BroadcastWrites || b.clock.Now < min(b.waitsForBudgetUntil, d.beganAt+maxDeliveryWait)
}
