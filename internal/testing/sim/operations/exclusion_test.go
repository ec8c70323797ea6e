package operations

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// tryWrite returns the outcome of a write to the private strip of tile, and the time that it took.
func (r *ring) tryWrite(tile string) (promise.Outcome, time.Duration) {
	r.t.Helper()
	startedAt, key := r.Now(), promise.Key{Strip: tile, Field: "note", Name: "probe"}
	attempt := r.checker.SubmitWrite(&promise.Request{Tile: tile, Writes: []*promise.Write{{Key: key}}}, nil)
	r.waitUntil("the write to end", func() bool { return attempt.Outcome != promise.OutcomePending })
	return attempt.Outcome, r.Now() - startedAt
}

func (r *ring) requireWritable() {
	r.t.Helper()
	for _, route := range r.Topology.Routes {
		outcome, _ := r.tryWrite(route.Tile)
		r.require(outcome == promise.OutcomeAcknowledged, "a write to tile %s to be acknowledged, but it is %v", route.Tile, outcome)
	}
}

func TestReplicaWithAFailedDiskIsExcluded(t *testing.T) {
	for name, injectFault := range map[string]func(*sim.Node){
		"full":           func(n *sim.Node) { n.Disk.SetFull(true) },
		"hung":           func(n *sim.Node) { n.StallDisk(time.Hour) },
		"fsync of 1.5 s": func(n *sim.Node) { n.Degradation = makeSlowDisk(1500, 1500) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRing(t, makeRingFile(1, 3, 3), nil)
			injectFault(r.Nodes[2])
			// The log of the cluster state is idle.
			r.RunFor(5 * time.Second)
			r.Nodes[1].Crash()
			r.Nodes[1].Start()
			r.RunFor(time.Second)
			r.requireWritable()
			r.control(controller.Command{Drain: "m2"})
		})
	}
}

func TestTileSurvivesARestartBesideACutLink(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	r.Network.Block(r.Nodes[:1], r.Nodes[2:])
	r.Network.Block(r.Nodes[2:], r.Nodes[:1])
	r.RunFor(5 * time.Second)
	r.Nodes[1].Crash()
	r.Nodes[1].Start()
	r.RunFor(10 * time.Second)
	r.requireWritable()
	r.Network.Heal()
	r.requireConvergence()
}

func TestOwnerStaysWhileARestartedVoterCannotReachTheThirdEither(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	ownerEpoch := r.Nodes[0].GetOwnerEpoch("t0")
	r.Nodes[2].Crash()
	r.Nodes[1].Crash()
	r.Nodes[1].Start()
	r.RunFor(10 * time.Second)
	r.require(r.Nodes[0].GetOwnerEpoch("t0") == ownerEpoch, "the owner epoch to continue")
}

func TestWritesAreRefusedWhileBothBackupsAreTooSlowToCommit(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	r.Nodes[1].Degradation, r.Nodes[2].Degradation = makeSlowDisk(1200, 1200), makeSlowDisk(1200, 1200)
	r.RunFor(time.Second)
	for range 300 {
		outcome, duration := r.tryWrite("t0")
		r.require(outcome == promise.OutcomeRefused && duration <= 100*time.Millisecond, "a refusal within 100 ms, but the write is %v after %v", outcome, duration)
		r.RunFor(50 * time.Millisecond)
	}
	r.Nodes[1].Degradation, r.Nodes[2].Degradation = sim.Degradation{}, sim.Degradation{}
	r.RunFor(5 * time.Second)
	r.requireWritable()
	r.requireConvergence()
}

// Without an owner, each node would hold the writes of a further second instead of refusing them.
func TestOwnerStaysWhileEveryDiskHangs(t *testing.T) {
	r := startRing(t, makeRingFile(1, 3, 3), nil)
	for _, n := range r.Nodes {
		n.StallDisk(15 * time.Second)
	}
	r.require(!r.PollUntil(14*time.Second, 10*time.Millisecond, func() bool { return r.Nodes[0].GetOwnerEpoch("t0") == 0 }), "the owner to stay")
	r.RunFor(5 * time.Second)
	r.requireWritable()
}

func TestReplicaVotesAgainSoonAfterItsDiskHasResumed(t *testing.T) {
	for duration := 4 * time.Second; duration < 6*time.Second; duration += 200 * time.Millisecond {
		r := startRing(t, makeRingFile(1, 3, 3), nil)
		r.Nodes[2].StallDisk(duration)
		r.RunFor(duration + 900*time.Millisecond)
		r.Nodes[0].Crash()
		r.RunFor(time.Second)
		r.requireWritable()
	}
}
