package server

import (
	"cmp"
	"maps"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const memoryLimitDetail = "it has reached its memory limit, so any tile that it owns accepts only deletes; delete keys, move tiles or raise GOMEMLIMIT"

// markMemoryExhausted amends the survey of a node whose memory is exhausted. If another machine stops, the node keeps
// its tiles and may gain those of which it is a backup, so only its own machine can stop while they stay writable.
func markMemoryExhausted(result *node.Survey, local *topology.Local) {
	if result.Detail = cmp.Or(result.Detail, memoryLimitDetail); len(result.Tiles) == 0 {
		return
	}
	for index := range result.Tiles {
		result.Tiles[index].IsWritable = false
	}
	requireOtherMachines(result, local, memoryLimitDetail)
}

// requireOtherMachines gives reason to each machine and site but the node's own, unless it has one.
func requireOtherMachines(result *node.Survey, local *topology.Local, reason string) {
	reasons := map[string]string{}
	for _, peer := range local.Nodes {
		if peer.Machine != local.Self.Machine {
			reasons[peer.Machine] = reason
		}
		if peer.Site != local.Self.Site {
			reasons[peer.Site] = reason
		}
	}
	maps.Copy(reasons, result.RequiredMachines)
	result.RequiredMachines = reasons
}
