package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// K264: the receivers of an old broadcast counted the value's TTL from its arrival.
func TestPausedWriterSendsNoOldBroadcastOfExpiringValues(t *testing.T) {
	t.Run("before the first attempt", func(t *testing.T) { checkPausedWriter(t, 0) })
	t.Run("after the first attempt", func(t *testing.T) { checkPausedWriter(t, time.Millisecond) })
}

func checkPausedWriter(t *testing.T, pauseDelay time.Duration) {
	s, a, b, c := startFieldLine(t, sensorField, nil)
	makeCut := func(messageType wire.MessageType) *rule {
		return &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
			return packet.From != b && packet.From != c && (packet.To == b || packet.To == c) &&
				slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool { return part.MessageType() == messageType })
		}}
	}
	broadcastCut := makeCut(wire.TypeBroadcast)
	s.rules = append(s.rules, broadcastCut, makeCut(wire.TypeExchange))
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
