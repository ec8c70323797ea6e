package randomized

import (
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// checkDoubleDiskLoss leaves the fault model, and so ends a run. It wipes two replicas of a busy tile, whose third may lag
// or be a deposed owner. The promises must still hold, since no operator accepts the loss, and the third replica must ask for that.
func (r *run) checkDoubleDiskLoss() {
	r.waitUntilRedundant()
	tile := r.pickTile()
	replicas := r.cluster.ListReplicas(tile.Name)
	if len(replicas) < 3 || r.cluster.Err() != nil {
		return
	}
	if r.cluster.State.Find(tile.ID).Added != 0 {
		// A move has just begun, so replicas need not be the voters, and wiping two may lose only one copy.
		return
	}
	survivor, state := pick(r.random, replicas...), r.cluster.State
	if r.random.IntN(2) == 0 {
		r.cluster.Network.Isolate(survivor)
	}
	r.runClientsOf(tile, sim.Latency{Max: time.Second}.Draw(r.random))
	if r.cluster.State.Find(tile.ID).Revision != state.Find(tile.ID).Revision {
		return
	}
	r.DoubleDiskLossCount++
	for _, n := range replicas {
		if n != survivor {
			// With an earlier file that lists only these two machines, --bootstrap would create another cluster.
			n.Machine.InstallTopology()
			n.Machine.Wipe()
		}
	}
	r.cluster.Network.Heal()
	r.startMembers()
	r.runClientsOf(tile, 3*time.Second)
	isAdvised := false
	request := node.SurveyRequest{Timeout: pollInterval, Done: func(survey node.Survey) { isAdvised = isAdvised || advisesAcceptance(&survey, tile.Name) }}
	r.waitUntilNone("P1: expected "+tile.Name+" to wait for an acceptance of its data loss", func() string {
		r.startMembers()
		if isAdvised {
			return ""
		}
		for _, n := range r.listMembers() {
			n.Submit(func(machine *node.Node) { machine.Survey(new(request)) })
		}
		return "no node advises it; " + r.describeNodes()
	})
}

// advisesAcceptance also accepts the advice for the cluster state, which comes first if that has lost two disks too.
func advisesAcceptance(survey *node.Survey, tile string) bool {
	const command = "accept-data-loss"
	return strings.Contains(survey.Detail, "the cluster state") && strings.Contains(survey.Detail, command) ||
		slices.ContainsFunc(survey.Tiles, func(state node.TileState) bool {
			return state.Route.Tile == tile && strings.Contains(state.Detail, command)
		})
}

// runClientsOf differs from runClients in that it does not revive the faults which are still scheduled.
func (r *run) runClientsOf(tile *topology.LocalTile, duration time.Duration) {
	for range 20 {
		r.cluster.Schedule(sim.Latency{Max: duration}.Draw(r.random), func() { r.submitOperationAt(tile) })
	}
	r.cluster.RunFor(duration)
}
