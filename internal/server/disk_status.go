package server

import (
	"cmp"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const nearlyFullDiskDetail = "its disk has no space for a checkpoint and a further segment, so its replicas may soon refuse writes; free or add space"

// markDiskNearlyFull amends the survey of a node that is healthy only until it has used up its allocated segments. Its tiles then
// need both of their other replicas.
func markDiskNearlyFull(result *node.Survey, local *topology.Local) {
	if result.Detail = cmp.Or(result.Detail, nearlyFullDiskDetail); len(result.Tiles) > 0 {
		requireOtherMachines(result, local, nearlyFullDiskDetail)
	}
}
