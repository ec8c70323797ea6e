package localcluster

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// MapRoundTrips returns a function that gives the round trip between two of nodes. roundTrips is in the order of
// Options.SiteRoundTrips.
func MapRoundTrips(nodes []topology.NodeSpec, roundTrips []time.Duration) (func(firstNode, secondNode string) time.Duration, error) {
	byLink, err := assignRoundTrips(listSiteNames(nodes), roundTrips)
	if err != nil {
		return nil, err
	}
	sitesByNode := map[string]string{}
	for _, node := range nodes {
		sitesByNode[node.Name] = node.Site
	}
	return func(firstNode, secondNode string) time.Duration {
		return byLink[siteLink{sitesByNode[firstNode], sitesByNode[secondNode]}]
	}, nil
}
