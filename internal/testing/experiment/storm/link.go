package storm

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// cappedLink carries what one simulated machine sends to the others. It only counts until
// bytesPerSecond is set.
type cappedLink struct {
	cluster *sim.Cluster
	// hasPriorities gives each class a queue of its own, as a switch does that honours DSCP.
	hasPriorities             bool
	sentBytes, bytesPerSecond int64

	queues         [wire.ClassCount]linkQueue
	isTransmitting bool
}

type linkQueue struct {
	packets  []*sim.Packet
	duration time.Duration
}

func getWireSize(packet *sim.Packet) int64 { return int64(len(packet.Payload) + wire.PacketOverhead) }

func (l *cappedLink) computeTransmitTime(packet *sim.Packet) time.Duration {
	return time.Duration(getWireSize(packet)) * time.Second / time.Duration(l.bytesPerSecond)
}

// takePacket reports whether the link has queued or dropped packet.
func (l *cappedLink) takePacket(packet *sim.Packet) bool {
	if l.sentBytes += getWireSize(packet); l.bytesPerSecond == 0 {
		return false
	}
	queue := &l.queues[0]
	if l.hasPriorities {
		queue = &l.queues[packet.Class]
	}
	if queue.duration <= maxQueueDelay {
		queue.packets, queue.duration = append(queue.packets, packet), queue.duration+l.computeTransmitTime(packet)
	}
	if !l.isTransmitting {
		l.transmitNext()
	}
	return true
}

func (l *cappedLink) transmitNext() {
	index := slices.IndexFunc(l.queues[:], func(queue linkQueue) bool { return len(queue.packets) > 0 })
	if l.isTransmitting = index >= 0; !l.isTransmitting {
		return
	}
	c, queue := l.cluster, &l.queues[index]
	packet, transmitTime := queue.packets[0], l.computeTransmitTime(queue.packets[0])
	queue.packets, queue.duration = queue.packets[1:], queue.duration-transmitTime
	c.Schedule(transmitTime, l.transmitNext)
	c.Schedule(transmitTime+c.Network.Latency.Draw(c.Random), func() { c.Network.Deliver(packet) })
}
