package bench

import (
	"cmp"
	"slices"
)

// routeGroup holds the routes of one pacer, and their rates.
type routeGroup struct {
	routes  []*route
	sampler sampler
}

// divideRoutes returns at most groupCount groups of about equal rates, each with the tiles of few nodes. If every pacer wrote to
// every node, one descheduled holder of a connection's mutex would stop them all, and they would then pass the mutex on more slowly than
// the writes arrive (journal/decisions/write-cost.md).
func (p *plan) divideRoutes(groupCount int) (groups []routeGroup) {
	if groupCount == 1 {
		return []routeGroup{{p.routes, p.routeSampler}}
	}
	routes := slices.SortedStableFunc(slices.Values(p.routes), func(a, b *route) int {
		return cmp.Or(cmp.Compare(a.member.tile.node.name, b.member.tile.node.name), cmp.Compare(a.member.tile.index, b.member.tile.index))
	})
	groupRate := p.routeSampler.getTotal() / float64(groupCount)
	var rates []float64
	totalRate := 0.0
	for index, r := range routes {
		rates, totalRate = append(rates, r.rate), totalRate+r.rate
		if isFull := totalRate >= groupRate*float64(len(groups)+1) && len(groups)+1 < groupCount; isFull || index == len(routes)-1 {
			groups, rates = append(groups, routeGroup{routes[index+1-len(rates) : index+1], newSampler(rates)}), nil
		}
	}
	return slices.DeleteFunc(groups, func(group routeGroup) bool { return group.sampler.getTotal() == 0 })
}
