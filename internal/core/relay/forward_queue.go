package relay

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// Other nodes' datagrams get at most this part of a budget, so the relay's own overlaps keep their minimum rate.
	budgetShareDivisor = 2
	// A queue holds what its part of the budget sends in maxQueueDelay, but at least minQueueLength datagrams, which are
	// a message that is sent without acknowledgements. The senders repeat what is dropped beyond that.
	maxQueueDelay  = 100 * time.Millisecond
	minQueueLength = 8
)

// forwardQueue holds other nodes' datagrams of one class until the budget permits them.
type forwardQueue struct {
	router         *Router
	class          wire.Class
	datagrams      fifo.Queue[wire.Datagram]
	byteCount      int
	bytes, packets link.Bucket
	timer          timer.Timer
}

func (q *forwardQueue) init(r *Router, class wire.Class) {
	q.router, q.class = r, class
	// Flush runs before the timers, whose senders would otherwise take the whole budget.
	r.Clock.Init(&q.timer, func() {})
}

func (q *forwardQueue) forward(destination topology.NodeID, relayed wire.Relayed) {
	r := q.router
	switch {
	case q.datagrams.Len() == 0 && q.getReadyTime() <= r.Clock.Now:
		q.send(r.wrap(wire.TypeRelayDelivery, destination, relayed))
	case q.isFull():
		r.droppedCount++
	default:
		r.message = relayed.Append(r.message[:0], wire.TypeRelayDelivery)
		payload := r.appendDatagram(nil)
		q.datagrams.Push(wire.Datagram{Peer: destination, Class: q.class, Payload: payload})
		q.byteCount += len(payload)
	}
}

func (q *forwardQueue) isFull() bool {
	exceeds := func(count int, bucket link.Bucket) bool {
		return bucket.Rate > 0 && float64(count) >= maxQueueDelay.Seconds()*float64(bucket.Rate)
	}
	return q.datagrams.Len() >= minQueueLength && (exceeds(q.byteCount, q.bytes) || exceeds(q.datagrams.Len(), q.packets))
}

func (q *forwardQueue) getReadyTime() time.Duration {
	return max(q.router.Link.Budgets[q.class].ReadyAt(), q.bytes.ReadyAt(), q.packets.ReadyAt())
}

func (q *forwardQueue) send(datagram wire.Datagram) {
	r := q.router
	budget := &r.Link.Budgets[q.class]
	q.bytes.Rate = (budget.Bytes.Rate + budgetShareDivisor - 1) / budgetShareDivisor
	q.packets.Rate = (budget.Packets.Rate + budgetShareDivisor - 1) / budgetShareDivisor
	q.bytes.Charge(r.Clock.Now, len(datagram.Payload)+wire.PacketOverhead)
	q.packets.Charge(r.Clock.Now, 1)
	r.forwardedCount++
	r.send(datagram)
}

// Flush sends the queued datagrams of other nodes that the budgets permit. It must precede the node's own senders.
func (r *Router) Flush() {
	for class := range r.queues {
		q := &r.queues[class]
		for q.datagrams.Len() > 0 && q.getReadyTime() <= r.Clock.Now {
			datagram := q.datagrams.Pop()
			q.byteCount -= len(datagram.Payload)
			q.send(datagram)
		}
		if q.datagrams.Len() > 0 {
			q.timer.Set(q.getReadyTime())
		}
	}
}
