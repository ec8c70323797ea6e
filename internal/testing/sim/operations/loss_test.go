package operations

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

func TestTilesLeaveANodeThatLosesPacketsInBursts(t *testing.T) {
	const period, burstDuration = 330 * time.Millisecond, 100 * time.Millisecond
	r := startRing(t, makeRingFile(1, 4, 4), nil)
	lossy := r.Nodes[0]
	r.Network.Intercept = func(packet *sim.Packet) bool {
		return (packet.From == lossy || packet.To == lossy) && r.Now()%period < burstDuration
	}
	r.RunFor(3 * time.Second)
	r.require(lossy.StateMachine().Health().VerdictCount > 0 && r.countOwned(lossy) == 0, "a verdict, and the tile to have left")
	r.require(!r.PollUntil(20*time.Second, 50*time.Millisecond, func() bool { return r.countOwned(lossy) > 0 }), "no tile to return")
	r.requireNoVerdict(lossy)
}

func TestTilesLeaveANodeWhoseLinkDropsLargeDatagrams(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	lossy := r.Nodes[0]
	r.Network.Intercept = func(packet *sim.Packet) bool {
		return (packet.From == lossy || packet.To == lossy) && len(packet.Payload) > 1000
	}
	startedAt := r.Now()
	for r.Now()-startedAt < 20*time.Second {
		request := &promise.Request{Tile: "t0"}
		for index := range 200 {
			request.Writes = append(request.Writes, &promise.Write{Key: promise.Key{Strip: "t0", Field: "note", Name: getTileName(index)}})
		}
		attempt := r.checker.SubmitWrite(request, nil)
		r.waitUntil("the write to end", func() bool { return attempt.Outcome != promise.OutcomePending })
		r.require(attempt.Outcome == promise.OutcomeAcknowledged || r.Now()-startedAt < 5*time.Second, "an acknowledgement, but the write is %v", attempt.Outcome)
		r.RunFor(500 * time.Millisecond)
	}
	r.requireNoVerdict(lossy)
}
