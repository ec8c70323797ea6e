package bench

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func TestRouteGroupsHoldEachRouteOnceAndShareFewNodes(t *testing.T) {
	const nodeCount, groupCount = 6, 5
	m := generateModel(t, generate.Options{TileCount: 120, Deployment: generate.Deployment{NodeCount: nodeCount}})
	p := createPlan(t, m, NewWorkload(120), Shard{Count: 1})
	groups, groupCounts, pairCount, totalRate := p.divideRoutes(groupCount), map[*route]int{}, 0, 0.0
	for _, group := range groups {
		nodes, rate := map[*node]bool{}, 0.0
		for _, r := range group.routes {
			groupCounts[r]++
			nodes[r.member.tile.node], rate = true, rate+r.rate
		}
		checkClose(t, "a group's rate", group.sampler.getTotal(), rate, 1e-9)
		checkClose(t, "a group's share", rate, p.routeSampler.getTotal()/groupCount, 0.5)
		pairCount, totalRate = pairCount+len(nodes), totalRate+rate
	}
	checkClose(t, "the total rate", totalRate, p.routeSampler.getTotal(), 1e-9)
	if len(groups) != groupCount || len(groupCounts) != len(p.routes) || pairCount >= nodeCount+groupCount {
		t.Errorf("%d groups have %d of %d routes and %d nodes in all, expected %d groups and fewer than %d nodes",
			len(groups), len(groupCounts), len(p.routes), pairCount, groupCount, nodeCount+groupCount)
	}
}
