package sim

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// Conditions describes the path between any two nodes.
type Conditions struct {
	Latency                                 Latency
	LossProbability, DuplicationProbability float64
	// A datagram is held for an additional Delay with probability DelayProbability.
	DelayProbability float64
	Delay            Latency
	// BytesPerSecond, unless 0, limits what each machine sends to other machines, first in, first out.
	BytesPerSecond int64
	// MaxQueueDelay is the queue in front of that limit. A datagram that would wait longer is dropped.
	MaxQueueDelay time.Duration
}

// Traffic counts datagrams, with wire.PacketOverhead for each.
type Traffic struct{ Bytes, Packets uint64 }

func (t *Traffic) add(packet *Packet) {
	t.Bytes += uint64(len(packet.Payload) + wire.PacketOverhead)
	t.Packets++
}

// Network carries datagrams between the nodes. Its fields may change at any time.
type Network struct {
	Conditions
	// Intercept, unless nil, sees each packet as it is sent, and returns true to take it out of the
	// network. It may keep the packet, and pass it to Deliver later.
	Intercept func(*Packet) bool
	// GetPathDelay, unless nil, returns what the distance from one node to another adds to Latency.
	GetPathDelay func(from, to *Node) time.Duration
	// DroppedCount is the number of datagrams that were lost to LossProbability or MaxQueueDelay.
	DroppedCount uint64

	cluster *Cluster
	blocked map[[2]*Node]bool
}

// Block drops everything that a node of senders sends to a node of receivers, in flight or not.
func (n *Network) Block(senders, receivers []*Node) {
	n.cluster.Tracef("network", "blocks %v -> %v", senders, receivers)
	for _, from := range senders {
		for _, to := range receivers {
			if from != to {
				n.blocked[[2]*Node{from, to}] = true
			}
		}
	}
	n.cluster.reportReachabilityChange()
}

// Unblock ends Block for the same pairs.
func (n *Network) Unblock(senders, receivers []*Node) {
	n.cluster.Tracef("network", "unblocks %v -> %v", senders, receivers)
	for _, from := range senders {
		for _, to := range receivers {
			delete(n.blocked, [2]*Node{from, to})
		}
	}
	n.cluster.reportReachabilityChange()
}

// Isolate blocks both directions between side and every other node.
func (n *Network) Isolate(side ...*Node) {
	others := slices.DeleteFunc(slices.Clone(n.cluster.Nodes), func(other *Node) bool { return slices.Contains(side, other) })
	n.Block(side, others)
	n.Block(others, side)
}

// Heal removes every block.
func (n *Network) Heal() {
	n.cluster.Tracef("network", "heals")
	clear(n.blocked)
	n.cluster.reportReachabilityChange()
}

// IsBlocked reports whether datagrams from one node to the other are dropped.
func (n *Network) IsBlocked(from, to *Node) bool { return n.blocked[[2]*Node{from, to}] }

func (n *Network) send(from *Node, datagram wire.Datagram) {
	c := n.cluster
	packet := &Packet{From: from, To: c.nodesByID[datagram.Peer], Class: datagram.Class, Payload: slices.Clone(datagram.Payload), OriginGeneration: from.Local.GetOriginGeneration()}
	packet.LatchVersion, packet.MaxClusterVersion = from.GetLatchVersion(), from.Config.MaxClusterVersion
	if packet.To == nil || len(packet.Payload) > packet.getSizeLimit() {
		c.Failf("%s sent %d bytes to node %d, expected a known node and at most %d bytes", from, len(packet.Payload), datagram.Peer, packet.getSizeLimit())
		return
	}
	header, _, _ := wire.DecodeHeader(packet.Payload)
	from.Nonce = header.Nonce
	from.Sent[packet.Class].add(packet)
	if c.OnSend != nil {
		c.OnSend(from, datagram)
	}
	if n.IsBlocked(from, packet.To) || n.Intercept != nil && n.Intercept(packet) {
		return
	}
	queueDelay, isQueued := n.enqueue(packet)
	if !isQueued || n.drawEvent(n.LossProbability) || n.drawEvent(from.LossProbability) || n.drawEvent(packet.To.LossProbability) {
		n.DroppedCount++
		return
	}
	n.scheduleDelivery(packet, queueDelay)
	if n.drawEvent(n.DuplicationProbability) {
		n.scheduleDelivery(packet, queueDelay)
	}
}

func (n *Network) drawEvent(probability float64) bool {
	return probability > 0 && n.cluster.Random.Float64() < probability
}

// enqueue returns the time until the sender's machine has transmitted packet.
func (n *Network) enqueue(packet *Packet) (delay time.Duration, isQueued bool) {
	machine, now := packet.From.Machine, n.cluster.now
	if n.BytesPerSecond == 0 || machine == packet.To.Machine {
		return 0, true
	}
	if machine.transmitEnd-now > n.MaxQueueDelay {
		return 0, false
	}
	size := time.Duration(len(packet.Payload) + wire.PacketOverhead)
	machine.transmitEnd = max(machine.transmitEnd, now) + size*time.Second/time.Duration(n.BytesPerSecond)
	return machine.transmitEnd - now, true
}

func (n *Network) scheduleDelivery(packet *Packet, delay time.Duration) {
	delay += n.Latency.Draw(n.cluster.Random)
	if n.GetPathDelay != nil {
		delay += n.GetPathDelay(packet.From, packet.To)
	}
	if n.drawEvent(n.DelayProbability) {
		delay += n.Delay.Draw(n.cluster.Random)
	}
	n.cluster.Schedule(delay, func() {
		if !n.IsBlocked(packet.From, packet.To) {
			n.Deliver(packet)
		}
	})
}

// Deliver hands packet to whichever process runs on its destination now, whatever the partitions.
func (n *Network) Deliver(packet *Packet) {
	if process := packet.To.process; process != nil {
		process.receive(packet)
	}
}
