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
	requireMachines(result, local.Self, local.Nodes, memoryLimitDetail)
}

// requireMachines gives reason to the machines and sites of peers, except those of self and those that have one.
func requireMachines(result *node.Survey, self *topology.Peer, peers []*topology.Peer, reason string) {
	reasons := map[string]string{}
	for _, peer := range peers {
		if peer.Machine != self.Machine {
			reasons[peer.Machine] = reason
		}
		if peer.Site != self.Site {
			reasons[peer.Site] = reason
		}
	}
	maps.Copy(reasons, result.RequiredMachines)
	result.RequiredMachines = reasons
}
