package main

import (
	"fmt"
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// listMachineAndSiteNames may repeat a name.
func listMachineAndSiteNames(routing *sheafv1.GetTopologyResponse) []string {
	sites := slices.DeleteFunc(mapToStrings(routing.Nodes, (*sheafv1.NodeRoute).GetSite), func(site string) bool { return site == "" })
	return append(listMachineNames(routing), sites...)
}

// expandSites returns names in order, with the machines of each site in place of its name.
func expandSites(routing *sheafv1.GetTopologyResponse, names []string) (machines []string) {
	isSite := map[string]bool{}
	for _, node := range routing.Nodes {
		if node.Site != "" && slices.Contains(names, node.Site) {
			isSite[node.Site] = true
			machines = append(machines, node.Machine)
		}
	}
	for _, name := range names {
		if !isSite[name] {
			machines = append(machines, name)
		}
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}

// getDomainKind returns "site" or "machine". routing may be nil.
func getDomainKind(routing *sheafv1.GetTopologyResponse, name string) string {
	if slices.ContainsFunc(routing.GetNodes(), func(node *sheafv1.NodeRoute) bool { return node.Site == name }) {
		return "site"
	}
	return "machine"
}

// describeDomain names the argument of a command that has succeeded, so a failure to get the topology is no error.
func (r *controlRun) describeDomain() string {
	routing, _ := r.store.GetTopologyOutline(r.ctx)
	return fmt.Sprintf("%s %q", getDomainKind(routing, r.arguments[0]), r.arguments[0])
}

func listSiteRows(status *sheafv1.GetClusterStatusResponse) (rows [][]string) {
	for _, site := range status.Sites {
		answeredCount := site.NodeCount - site.UnreachableNodeCount
		rows = append(rows, []string{"site " + site.Name, fmt.Sprintf("%d of %d nodes answered, and own %d tiles", answeredCount, site.NodeCount, site.OwnedTileCount)})
	}
	if status.UnspreadLogCount > 0 {
		rows = append(rows, []string{"two replicas in one site", fmt.Sprintf("%d logs, so no site may fail yet", status.UnspreadLogCount)})
	}
	return rows
}
