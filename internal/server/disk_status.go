package server

import (
	"cmp"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

// markDiskNearlyFull amends the survey of a node that is healthy only until it has used up its allocated segments. Its logs then
// need both of their other replicas.
func markDiskNearlyFull(result *node.Survey, local *topology.Local) {
	result.Detail = cmp.Or(result.Detail, survey.NearlyFullDiskDetail)
	var replicas []*topology.Peer
	for _, tile := range result.Tiles {
		replicas = append(replicas, tile.Route.Replicas...)
	}
	if local.IsPlaced(topology.StateTile) {
		replicas = append(replicas, local.StateRoute.Replicas...)
	}
	requireMachines(result, local.Self, replicas, survey.NearlyFullDiskDetail)
}
