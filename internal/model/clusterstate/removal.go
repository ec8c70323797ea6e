package clusterstate

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ThirdMachineAdvice explains why a tile with two replicas can move neither.
const ThirdMachineAdvice = "a replica moves only while the tile has two others, so add a third machine first"

// CheckRemoval refuses a change whose removed nodes cannot be emptied, because a tile with two replicas has no third
// machine. The change's added nodes join only afterwards. local is the topology of state.
func (c *Change) CheckRemoval(state *State, local *topology.Local) error {
	isRemoved := func(node topology.NodeID) bool { return !c.Nodes[node] }
	for _, next := range c.Placements {
		placement, route := state.Find(next.Tile), local.RoutesByID[next.Tile]
		if placement == nil || route == nil || len(placement.Replicas) > topology.BackupCount || !slices.ContainsFunc(placement.Replicas, isRemoved) {
			continue
		}
		if !slices.ContainsFunc(local.Nodes, func(node *topology.Peer) bool {
			return !isRemoved(node.ID) && !slices.ContainsFunc(route.Replicas, func(replica *topology.Peer) bool { return replica.Machine == node.Machine })
		}) {
			return fmt.Errorf("tile %q has a replica on a removed node, and %s", route.Tile, ThirdMachineAdvice)
		}
	}
	return nil
}
