package survey

import (
	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// countUnspreadLogs returns the number of tiles, and 1 for the cluster state, that have two replicas in one site.
func countUnspreadLogs(local *topology.Local) (count uint32) {
	addRoute := func(route *topology.Route) {
		if !placement.IsSpread(route.ListPermanentReplicas()) {
			count++
		}
	}
	addRoute(local.StateRoute)
	for route := range local.Routes.Values() {
		addRoute(route)
	}
	return count
}

func (r *waveResult) listSites() (sites []*sheafv1.SiteStatus) {
	sitesByName := map[string]*sheafv1.SiteStatus{}
	for _, name := range topology.ListSites(r.local.Nodes) {
		sitesByName[name] = &sheafv1.SiteStatus{Name: name}
		sites = append(sites, sitesByName[name])
	}
	if len(sites) == 0 {
		return nil
	}
	// A node that this generation lacks counts for no site.
	getSite := func(nodeName string) *sheafv1.SiteStatus {
		if node := r.local.NodesByName[nodeName]; node != nil {
			return sitesByName[node.Site]
		}
		return new(sheafv1.SiteStatus)
	}
	for _, node := range r.local.Nodes {
		sitesByName[node.Site].NodeCount++
	}
	for _, name := range r.report.UnreachableNodes {
		getSite(name).UnreachableNodeCount++
	}
	for _, owner := range r.owners.byRoute {
		getSite(owner.node).OwnedTileCount++
	}
	return sites
}
