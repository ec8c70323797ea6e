package promise

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The documented burst is the traffic of burstDuration plus one datagram.
const (
	burstDuration    = 50 * time.Millisecond
	maxDatagramBytes = wire.MaxPayloadSize + wire.PacketOverhead
)

// budgets meters the bytes and the packets of each class for one process.
type budgets struct {
	isLoaded       bool
	bytes, packets [wire.ClassCount]meter
	// relayOverhead is by how much the largest datagram has grown, once the process has sent one to or as a relay.
	relayOverhead float64
}

// meter is a leaky bucket. Its level is the largest excess over the rate in any interval that ends now.
type meter struct {
	ratePerSecond, level float64
	updatedAt            time.Duration
}

// add reports whether the meter stays within its burst. A rate of 0 is unlimited.
func (m *meter) add(now, burst time.Duration, amount, maxAmount float64) bool {
	m.level = max(m.level-m.ratePerSecond*(now-m.updatedAt).Seconds(), 0) + amount
	m.updatedAt = now
	return m.ratePerSecond == 0 || m.level <= m.ratePerSecond*burst.Seconds()+maxAmount
}

func (c *Checker) checkBudget(from *sim.Node, datagram wire.Datagram) {
	b := &c.getRecord(from).budgets
	if !b.isLoaded {
		config := from.Config
		b.isLoaded = true
		b.bytes[wire.ClassGossip].ratePerSecond = float64(config.GossipBytesPerSecond)
		b.packets[wire.ClassGossip].ratePerSecond = float64(config.GossipPacketsPerSecond)
		b.bytes[wire.ClassAgreement].ratePerSecond = float64(config.AgreementBytesPerSecond)
	}
	// A datagram leaves up to one batch later than the node charged it. A pause or a fast clock stretches that batch.
	if c.cluster.Now()-from.RunningSince <= c.cluster.Options.BatchLatency.Max || !from.Machine.IsSlewBoundedSince(c.cluster.Now()-burstDuration) {
		return
	}
	burst := burstDuration + time.Duration(float64(c.cluster.Options.BatchLatency.Max)*(1+sim.MaxSlew))
	now, bytes, packets := from.NodeTime(), &b.bytes[datagram.Class], &b.packets[datagram.Class]
	size := float64(len(datagram.Payload) + wire.PacketOverhead)
	if (&sim.Packet{Payload: datagram.Payload}).IsRelayed() {
		b.relayOverhead = wire.RelayOverhead
	}
	if !bytes.add(now, burst, size, maxDatagramBytes+b.relayOverhead) {
		c.cluster.Failf("P6: %s is %.0f bytes above its %s budget of %.0f bytes per second", from, bytes.level, datagram.Class, bytes.ratePerSecond)
	}
	if !packets.add(now, burst, 1, 1) {
		c.cluster.Failf("P6: %s is %.0f packets above its %s budget of %.0f packets per second", from, packets.level, datagram.Class, packets.ratePerSecond)
	}
}
