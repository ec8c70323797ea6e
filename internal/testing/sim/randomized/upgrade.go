package randomized

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// upgrade is the part of a run that begins below version.Highest. A feature that such a cluster refuses must first
// consult Cluster.State.ClusterVersion.
type upgrade struct {
	// upgradeRandom is apart from the run's source, so that the draws here change no other.
	upgradeRandom *rand.Rand
	// finalization is nil until the operator has begun it.
	finalization *sim.Operation
}

// drawClusterVersion returns version 5 for a quarter of the seeds, and version 6 for another.
func (r *run) drawClusterVersion(seed uint64) version.Cluster {
	r.upgradeRandom = rand.New(rand.NewPCG(seed, 13))
	return pick(r.upgradeRandom, version.Lowest, 6, version.Highest, version.Highest)
}

// scheduleFinalization finalizes three quarters of those runs while the faults last. The others recover at their first version.
func (r *run) scheduleFinalization() {
	if r.cluster.Options.ClusterVersion == version.Highest || r.upgradeRandom.IntN(4) == 0 {
		return
	}
	if r.hasDefaultLimits {
		// The time limits of such a run also hold during the finalization.
		r.cluster.Schedule(sim.Latency{Max: 10 * time.Second}.Draw(r.upgradeRandom), func() { r.finalization = r.cluster.FinalizeUpgrade() })
		return
	}
	// The first event knows the duration.
	r.cluster.Schedule(0, func() {
		r.scheduleWhileActive(sim.Latency{Max: r.duration}.Draw(r.upgradeRandom), r.finalizeAmongFaults)
	})
}

func (r *run) finalizeAmongFaults() {
	r.finalization = r.cluster.FinalizeUpgrade()
	if r.upgradeRandom.IntN(2) == 0 {
		r.failControllerOnceLatched()
	}
}

// failControllerOnceLatched aims a fault at the time between the controller's latch and the commit of its revision.
func (r *run) failControllerOnceLatched() {
	switch n := r.cluster.GetController(); {
	case r.finalization.IsDone:
	case n != nil && n.IsLatched():
		r.failController()
	default:
		r.scheduleWhileActive(r.getRoundTrip(), r.failControllerOnceLatched)
	}
}

// awaitFinalization requires that the command succeeds once the cluster has recovered.
func (r *run) awaitFinalization() {
	if r.finalization == nil || r.cluster.Err() != nil {
		return
	}
	r.FinalizationCount++
	r.waitUntilNone("P13: expected the finalization to succeed", func() string {
		if r.finalization.IsDone && r.finalization.Err == nil {
			return ""
		}
		return fmt.Sprintf("it reports %+v and error %v", r.finalization.Progress, r.finalization.Err)
	})
}
