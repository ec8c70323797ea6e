package server

import (
	"slices"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/memory"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestStatusListsANodeAtItsMemoryLimitAndRequiresTheOtherMachines(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.west.waitForClusterState(t)
		listNodes := func() []*sheafv1.GetNodeStatusResponse {
			status, err := cluster.central.client.GetClusterStatus(t.Context(), &sheafv1.GetClusterStatusRequest{})
			requireNoError(t, err)
			return status.Nodes
		}
		// The limits are relative to the count, which rises until every tile is loaded.
		waitUntil(t, "every node is ready", func() bool { return len(listNodes()) == 0 })
		time.Sleep(3 * time.Second)
		// The backups have no spare memory either, so the exhausted node keeps its tiles. No tile fits in freeBytes.
		const freeBytes = 8 << 10
		for _, backup := range []*testNode{cluster.central, cluster.east} {
			backup.Submit(func(n *node.Node) { n.SetMemoryLimit((n.CountMemory() + freeBytes) * 100 / memory.OwnPercent) })
		}
		time.Sleep(3 * time.Second)
		cluster.west.Submit(func(n *node.Node) { n.SetMemoryLimit(n.CountMemory() * 130 / 100) })
		waitUntil(t, "the status lists only the exhausted node, which needs both other machines and has no writable tile", func() bool {
			nodes := listNodes()
			return len(nodes) == 1 && nodes[0].Detail == memoryLimitDetail && len(nodes[0].RequiredMachines) == 2 &&
				nodes[0].RequiredMachines[nodes[0].Machine] == "" && len(nodes[0].Tiles) > 0 && !slices.ContainsFunc(nodes[0].Tiles, (*sheafv1.TileStatus).GetWritable)
		})
		cluster.west.Submit(func(n *node.Node) { n.SetMemoryLimit(0) })
		waitUntil(t, "the status lists no node", func() bool { return len(listNodes()) == 0 })
	})
}
