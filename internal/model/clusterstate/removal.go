package clusterstate

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ThirdMachineAdvice explains why a tile with two replicas can move neither.
const ThirdMachineAdvice = "a replica moves only while the tile has two others, so add a third machine first"

// CheckRemoval refuses a change whose removed nodes cannot be emptied, because a tile with two replicas has no third
// machine. The change's added nodes join only afterwards. local is the topology of state.
func (c *Change) CheckRemoval(state *State, local *topology.Local) error {
	isRemoved := func(node topology.NodeID) bool { return !c.Nodes[node] }
	for _, next := range c.Placements {
		current, route := state.Find(next.Tile), local.GetRoute(next.Tile)
		if current == nil || route == nil || len(current.Replicas) > topology.BackupCount || !slices.ContainsFunc(current.Replicas, isRemoved) {
			continue
		}
		if !slices.ContainsFunc(local.Nodes, func(node *topology.Peer) bool {
			return !isRemoved(node.ID) && placement.CanPlace(node, route.Replicas)
		}) {
			return fmt.Errorf("tile %q has a replica on a removed node, and %s", route.Tile, ThirdMachineAdvice)
		}
	}
	return nil
}
