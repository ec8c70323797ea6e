package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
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
