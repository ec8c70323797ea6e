package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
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
