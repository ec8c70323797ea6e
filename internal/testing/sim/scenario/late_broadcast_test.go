package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// makeInboundCut returns a rule that drops the datagrams with messageType from all other nodes to receivers.
func makeInboundCut(messageType wire.MessageType, receivers ...*sim.Node) *rule {
	return &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
		return !slices.Contains(receivers, packet.From) && slices.Contains(receivers, packet.To) &&
			slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool { return part.MessageType() == messageType })
	}}
}

// K264: the receivers of an old broadcast counted the value's TTL from its arrival.
func TestPausedWriterSendsNoOldBroadcastOfExpiringValues(t *testing.T) {
	t.Run("before the first attempt", func(t *testing.T) { checkPausedWriter(t, 0) })
	t.Run("after the first attempt", func(t *testing.T) { checkPausedWriter(t, time.Millisecond) })
}

func checkPausedWriter(t *testing.T, pauseDelay time.Duration) {
	s, a, b, c := startFieldLine(t, sensorField, nil)
	broadcastCut := makeInboundCut(wire.TypeBroadcast, b, c)
	s.rules = append(s.rules, broadcastCut, makeInboundCut(wire.TypeExchange, b, c))
	s.commit(a, sensorKey)
	overdueAt := s.getExpiryDeadline()
	if pauseDelay > 0 {
		s.RunFor(pauseDelay)
	}
	a.Pause()
	s.RunFor(sensorTTL / 2)
	s.remove(broadcastCut)
	a.Resume()
	s.RunFor(overdueAt + 2*time.Second - s.Now())
	// The checker fails this read if it shows the value as fresh.
	s.require(s.isOverlapAgreed("b", "b-c"), "an agreed overlap")
}

// Below cluster version 7, b cannot tell c that the value is late.
func TestValueThatIsPassedOnAfterARestartIsLateBeforeTheFinalization(t *testing.T) {
	s := newScenario(t, makeFieldLineFile(sensorField), 1, nil)
	s.Options.ClusterVersion = 6
	s.startAll()
	a, b, c := s.Nodes[0], s.Nodes[1], s.Nodes[2]
	exchangeCut := makeInboundCut(wire.TypeExchange, b, c)
	s.rules = append(s.rules, exchangeCut, makeInboundCut(wire.TypeBroadcast, b, c))
	write, overdueAt := s.commit(a, sensorKey), s.getExpiryDeadline()
	for _, machine := range s.Machines {
		machine.LosePower()
	}
	s.RunFor(sensorTTL / 2)
	s.StartAll()
	s.RunFor(500 * time.Millisecond)
	s.require(s.isOverlapAgreed("c", "b-c"), "an agreed overlap before the value arrives")
	s.remove(exchangeCut)
	s.RunFor(time.Second)
	s.requireLive(c, sensorKey, write)
	s.RunFor(overdueAt + 2*time.Second - s.Now())
	s.require(!s.isOverlapAgreed("c", "b-c"), "an unsettled overlap")
}

// deliverLateValue makes the network hold a's datagrams to b and c for half of the TTL. It returns when the value is overdue.
func (s *scenario) deliverLateValue() (overdueAt time.Duration) {
	a, receivers := s.Nodes[0], s.Nodes[1:3]
	var delayed []*sim.Packet
	s.rules = append(s.rules, &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
		parts := packet.Split()
		hasCells := packet.From == a && slices.Contains(receivers, packet.To) && slices.ContainsFunc(parts, func(part *sim.Packet) bool {
			return part.MessageType() == wire.TypeBroadcast || part.MessageType() == wire.TypeExchange
		})
		if hasCells {
			delayed = append(delayed, packet)
		}
		return hasCells
	}})
	write, overdueAt := s.commit(a, sensorKey), s.getExpiryDeadline()
	s.RunFor(sensorTTL / 2)
	delayRule := s.rules[len(s.rules)-1]
	s.remove(delayRule)
	for _, packet := range delayed {
		s.Network.Deliver(packet)
	}
	s.rules = append(s.rules, delayRule)
	s.RunFor(time.Second)
	s.requireLive(receivers[1], sensorKey, write)
	return overdueAt
}

func TestValueThatTheNetworkDelaysIsNotAgreedBeyondItsTTL(t *testing.T) {
	for _, writerOffset := range []time.Duration{0, -time.Hour} {
		s, a, _, _ := startFieldLine(t, sensorField, nil)
		a.Machine.SetWallClock(writerOffset, false)
		overdueAt := s.deliverLateValue()
		s.require(s.isOverlapAgreed("c", "b-c"), "an agreed overlap within the TTL")
		s.RunFor(overdueAt + 500*time.Millisecond - s.Now())
		s.require(!s.isOverlapAgreed("c", "b-c"), "an unsettled overlap beyond the TTL")
		s.RunFor(sensorTTL / 2)
		s.require(s.isOverlapAgreed("c", "b-c"), "agreement on the expired value")
	}
}

func TestSlowWriterClockUnsettlesOnlyItsFirstValue(t *testing.T) {
	s, a, _, _ := startFieldLine(t, sensorField, nil)
	s.requireConvergence()
	a.Machine.SetWallClock(-time.Hour, false)
	s.commit(a, sensorKey)
	s.RunFor(200 * time.Millisecond)
	for range 100 {
		s.require(s.isOverlapAgreed("c", "b-c"), "an agreed overlap")
		s.RunFor(2 * time.Second)
		s.commit(a, sensorKey)
		s.RunFor(10 * time.Millisecond)
	}
}

// Below cluster version 7, no message lists a late value.
func TestValueThatANeighbourGotAfterACutIsLateBeforeTheFinalization(t *testing.T) {
	s := newScenario(t, makeFieldLineFile(sensorField), 1, nil)
	s.Options.ClusterVersion = 6
	s.startAll()
	a, b, c := s.Nodes[0], s.Nodes[1], s.Nodes[2]
	cut := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool { return packet.From == a && (packet.To == b || packet.To == c) }}
	s.rules = append(s.rules, cut)
	write, overdueAt := s.commit(a, sensorKey), s.getExpiryDeadline()
	s.RunFor(sensorTTL / 2)
	s.remove(cut)
	s.RunFor(2 * time.Second)
	s.requireLive(c, sensorKey, write)
	s.reserveElection("a", a)
	s.isolate(a)
	s.RunFor(overdueAt + 500*time.Millisecond - s.Now())
	s.require(!s.isOverlapAgreed("c", "b-c"), "an unsettled overlap")
}

// K264.
func TestFastWriterClockHidesNoDelayAfterItsFirstValue(t *testing.T) {
	for _, writerOffset := range []time.Duration{0, sensorTTL / 2, time.Hour} {
		s, a, _, _ := startFieldLine(t, sensorField, nil)
		a.Machine.SetWallClock(writerOffset, false)
		s.commit(a, sensorKey)
		s.RunFor(time.Second)
		overdueAt := s.deliverLateValue()
		s.reserveElection("a", a)
		s.isolate(a)
		s.require(s.isOverlapAgreed("c", "b-c"), "an agreed overlap within the TTL")
		s.RunFor(overdueAt + 500*time.Millisecond - s.Now())
		s.require(!s.isOverlapAgreed("c", "b-c"), "an unsettled overlap beyond the TTL")
	}
}

// K382.
func TestWriterClockThatIsUnderASecondBehindUnsettlesNoExpiry(t *testing.T) {
	for _, writerOffset := range []time.Duration{-800 * time.Millisecond, -970 * time.Millisecond} {
		s, a, _, _ := startFieldLine(t, sensorField, nil)
		s.requireConvergence()
		a.Machine.SetWallClock(writerOffset, false)
		s.commit(a, sensorKey)
		s.RunFor(sensorTTL - time.Second)
		for range 200 {
			query := promise.OverlapQuery{Tile: "c", Overlap: "b-c", Timeout: 30 * time.Millisecond}
			s.require(s.awaitRead(s.checker.ReadOverlap(query, nil)).Status == node.StatusAgreed, "an agreed overlap")
			s.RunFor(10 * time.Millisecond)
		}
	}
}

// K383.
func TestLeadOverASlowWriterClockOutlastsACutWhileItsValuesFitIt(t *testing.T) {
	s, a, _, c := startFieldLine(t, sensorField, nil)
	s.requireConvergence()
	a.Machine.SetWallClock(-time.Hour, false)
	s.commit(a, sensorKey)
	s.RunFor(time.Second)
	s.Network.Block([]*sim.Node{a}, []*sim.Node{c})
	for range 100 {
		s.commit(a, sensorKey)
		s.RunFor(2 * time.Second)
		s.require(s.isOverlapAgreed("c", "b-c"), "an agreed overlap")
	}
}

// K264.
func TestCorrectedWriterClockEndsItsLeadDuringACut(t *testing.T) {
	s, a, b, c := startFieldLine(t, sensorField, nil)
	a.Machine.SetWallClock(-time.Hour, false)
	s.commit(a, sensorKey)
	s.RunFor(time.Second)
	// The backups still get their replies, since a successor of a would deliver the flag.
	intercept[wire.ProbeReply](s, a, b)
	intercept[wire.ProbeReply](s, a, c)
	a.Machine.SetWallClock(0, false)
	s.RunFor(2 * time.Minute)
	overdueAt := s.deliverLateValue()
	s.RunFor(overdueAt + 500*time.Millisecond - s.Now())
	s.require(!s.isOverlapAgreed("c", "b-c"), "an unsettled overlap beyond the TTL")
}
