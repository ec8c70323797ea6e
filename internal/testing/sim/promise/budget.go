package promise

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
	// suspicions meters the queries that ask a node about its own tiles.
	suspicions map[topology.NodeID]*suspicionMeter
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
	c.checkSuspicions(from, datagram)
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

// suspicionMeter counts the queries that leave at one time as a round.
type suspicionMeter struct{ rounds, queries meter }

// checkSuspicions bounds what a node sends to an owner that it suspects, however many tiles that has, and however late it is.
func (c *Checker) checkSuspicions(from *sim.Node, datagram wire.Datagram) {
	const roundsPerSecond = float64(time.Second) / float64(directory.RoundInterval)
	b, now := &c.getRecord(from).budgets, from.NodeTime()
	_, frames, _ := wire.DecodeHeader(datagram.Payload)
	_ = codec.VisitFrames(frames, func(frame []byte) error {
		var query wire.Owner
		if wire.MessageType(frame[0]) != wire.TypeLocate || query.Decode(frame[1:]) != nil || query.Node != datagram.Peer {
			return nil
		}
		if b.suspicions == nil {
			b.suspicions = map[topology.NodeID]*suspicionMeter{}
		}
		m := b.suspicions[query.Node]
		if m == nil {
			m = &suspicionMeter{meter{ratePerSecond: roundsPerSecond}, meter{ratePerSecond: roundsPerSecond * directory.MaxRoundTileCount}}
			b.suspicions[query.Node] = m
		}
		// One more round may have been charged before a pause.
		const maxRoundCount = directory.MaxRoundCount + 1
		if m.rounds.updatedAt != now && !m.rounds.add(now, 0, 1, maxRoundCount) || !m.queries.add(now, 0, 1, maxRoundCount*directory.MaxRoundTileCount) {
			c.cluster.Failf("P6: %s is %.0f rounds and %.0f queries above its rate of suspicions of %s", from, m.rounds.level, m.queries.level, c.cluster.GetNodeByID(query.Node))
		}
		return nil
	})
}
