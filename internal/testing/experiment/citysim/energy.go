package citysim

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// ComputeTrueEnergy returns ‖δx‖² from the cells that the two sides of every overlap hold. It uses no
// estimate of any node. A tile that is between two owners holds nothing.
func ComputeTrueEnergy(cluster *sim.Cluster) (energy float64) {
	// Each node has its own *topology.Field.
	type cellKey struct{ field, name string }
	unmatched := map[cellKey]cell.Register{}
	for _, spec := range cluster.Topology.File.Tiles {
		owner := cluster.GetOwner(spec.Name)
		for _, overlap := range owner.Local.TilesByName[spec.Name].Overlaps {
			if !overlap.IsCoordinator {
				continue
			}
			neighbour := cluster.GetOwner(overlap.Neighbour)
			for _, strip := range overlap.Strips {
				clear(unmatched)
				for _, c := range neighbour.StateMachine().InspectTiles().InspectStrip(neighbour.Local.TilesByName[overlap.Neighbour].StripsByName[strip.Name]) {
					unmatched[cellKey{c.Field.Name, c.Name}] = c.Register
				}
				for _, c := range owner.StateMachine().InspectTiles().InspectStrip(strip) {
					key := cellKey{c.Field.Name, c.Name}
					energy += reconcile.ComputeEnergy(strip, c.Field, c.Register, unmatched[key])
					delete(unmatched, key)
				}
				// A key that one side lacks counts 1, whatever its value.
				energy += float64(len(unmatched))
			}
		}
	}
	return energy
}
