package sim

import "github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"

// Rewind makes state the cluster's latest, after a restore has discarded later revisions and epochs. The next node that takes
// the cluster state becomes the controller, unless a running one has it.
func (c *Cluster) Rewind(state *clusterstate.State) {
	c.State = state
	c.recordDocument(state.Document)
	for placement := range state.Placements.Values() {
		c.placements[placement.Tile] = placement.Replicas
	}
	if c.controller != nil && !c.controller.IsRunning() {
		c.controllerEpoch = 0
	}
}
