package citysim

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// ComputeTrueEnergy returns ‖δx‖² from the cells that the two sides of every overlap hold. It uses no
// estimate of any node.
func ComputeTrueEnergy(cluster *sim.Cluster) (energy float64) {
	unmatched := map[node.Key]cell.Register{}
	for _, n := range cluster.Nodes {
		for _, tile := range n.Local.Tiles {
			for _, overlap := range tile.Overlaps {
				if !overlap.IsCoordinator {
					continue
				}
				neighbour := cluster.GetNodeByID(overlap.NeighbourNode.ID)
				for _, strip := range overlap.Strips {
					clear(unmatched)
					for _, c := range neighbour.StateMachine().InspectStrip(neighbour.Local.TilesByName[overlap.Neighbour].StripsByName[strip.Name]) {
						unmatched[node.Key{Field: c.Field, Name: c.Name}] = c.Register
					}
					for _, c := range n.StateMachine().InspectStrip(strip) {
						key := node.Key{Field: c.Field, Name: c.Name}
						energy += reconcile.ComputeEnergy(strip, c.Field, c.Register, unmatched[key])
						delete(unmatched, key)
					}
					// A key that one side lacks counts 1, whatever its value.
					energy += float64(len(unmatched))
				}
			}
		}
	}
	return energy
}
