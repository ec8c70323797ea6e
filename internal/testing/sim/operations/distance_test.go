package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

func withLongFailureTimeout(options *sim.Options) {
	options.Configure = func(config *node.Config) { config.FailureTimeout, config.DisableBalancing = 3*time.Second, true }
}

func TestDistantBackupsThatAnswerAreNotLost(t *testing.T) {
	for _, roundTrip := range []time.Duration{500 * time.Millisecond, 700 * time.Millisecond} {
		r := startRing(t, makeRingFile(1, 3, 3), withLongFailureTimeout)
		r.Network.Latency = sim.Latency{Min: roundTrip / 2, Max: roundTrip / 2}
		r.RunFor(10 * time.Second)
		for index := range 30 {
			r.isStopping = index >= 10
			r.RunFor(sim.Latency{Min: time.Second, Max: 2 * time.Second}.Draw(r.Random))
			r.requireWritable()
		}
	}
}

func TestIdleOwnerRefusesWritesOneSecondAfterLosingDistantBackups(t *testing.T) {
	for _, roundTrip := range []time.Duration{250 * time.Millisecond, 300 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			r := startRing(t, makeRingFile(1, 3, 3), withLongFailureTimeout)
			r.Network.Latency = sim.Latency{Min: roundTrip / 2, Max: roundTrip / 2}
			r.RunFor(10 * time.Second)
			r.isStopping = true
			for range 20 {
				r.RunFor(sim.Latency{Min: 10 * time.Second, Max: 12 * time.Second}.Draw(r.Random))
				// Datagrams in flight still arrive, which is the latest that the owner can notice the cut.
				owner := r.GetOwner("t0")
				r.Network.Intercept = func(packet *sim.Packet) bool { return packet.From == owner || packet.To == owner }
				r.RunFor(time.Second)
				outcome, duration := r.tryWrite("t0")
				r.require(outcome == promise.OutcomeRefused && duration <= 100*time.Millisecond, "a refusal within 100 ms, but the write is %v after %v", outcome, duration)
				r.Network.Intercept = nil
				r.RunFor(10 * time.Second)
				r.requireWritable()
			}
		})
	}
}

// The answers to the probes that a pause has omitted are missing one round trip after it.
func TestPausedOwnerDoesNotLoseDistantBackups(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), withLongFailureTimeout)
	r.Network.Latency = sim.Latency{Min: 300 * time.Millisecond, Max: 300 * time.Millisecond}
	r.RunFor(10 * time.Second)
	r.isStopping = true
	for pause := 50 * time.Millisecond; pause <= time.Second; pause += 50 * time.Millisecond {
		r.RunFor(sim.Latency{Min: 3 * time.Second, Max: 4 * time.Second}.Draw(r.Random))
		owner := r.GetOwner("t0")
		owner.Pause()
		r.RunFor(pause)
		owner.Resume()
		r.require(!r.PollUntil(2*time.Second, 5*time.Millisecond, func() bool { return !owner.IsReady() }), "%s to accept writes after a pause of %v", owner, pause)
	}
}

func TestDistantBackupCatchesUp(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond} {
		for _, losesDisk := range []bool{false, true} {
			t.Run(fmt.Sprint(roundTrip, " loses disk ", losesDisk), func(t *testing.T) {
				t.Parallel()
				r := startRing(t, makeRingFile(1, 3, 3), withLongFailureTimeout)
				distant := r.Nodes[2]
				r.control(controller.Command{Drain: distant.Machine.Name})
				r.Network.Intercept = func(packet *sim.Packet) bool {
					if packet.From == distant || packet.To == distant {
						r.Schedule(roundTrip/2, func() { r.Network.Deliver(packet) })
					}
					return packet.From == distant || packet.To == distant
				}
				r.intervals["t0"] = 2 * time.Millisecond
				r.RunFor(5 * time.Second)
				r.Network.Isolate(distant)
				r.RunFor(5 * time.Second)
				if r.Network.Heal(); losesDisk {
					distant.Machine.Wipe()
					distant.Start()
				}
				r.RunFor(20 * time.Second)
				r.requireStopAdvice(true)
			})
		}
	}
}
