package localcluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxSiteRoundTrip exceeds that between any two places on earth.
const maxSiteRoundTrip = time.Second

// siteLink is one direction between two sites.
type siteLink struct{ source, destination string }

// listSiteNames returns the sites of entries in name order.
func listSiteNames(entries []topology.NodeSpec) (names []string) {
	for _, entry := range entries {
		if entry.Site != "" {
			names = append(names, entry.Site)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// assignRoundTrips returns the round trip of each link between siteNames. Options.SiteRoundTrips gives the order of roundTrips.
func assignRoundTrips(siteNames []string, roundTrips []time.Duration) (map[siteLink]time.Duration, error) {
	pairCount := len(siteNames) * (len(siteNames) - 1) / 2
	if pairCount == 0 {
		return nil, fmt.Errorf("--site-round-trips needs several sites, and the topology has %d", len(siteNames))
	}
	if len(roundTrips) == 1 {
		roundTrips = slices.Repeat(roundTrips, pairCount)
	}
	if len(roundTrips) != pairCount {
		return nil, fmt.Errorf("--site-round-trips has %d values, expected 1, or %d for the pairs of the sites %v", len(roundTrips), pairCount, siteNames)
	}
	byLink := make(map[siteLink]time.Duration)
	for index, first := range siteNames {
		for _, second := range siteNames[index+1:] {
			roundTrip := roundTrips[0]
			if roundTrip < 0 || roundTrip > maxSiteRoundTrip {
				return nil, fmt.Errorf("--site-round-trips is %v between %s and %s, expected 0 to %v", roundTrip, first, second, maxSiteRoundTrip)
			}
			byLink[siteLink{first, second}] = roundTrip
			byLink[siteLink{second, first}] = roundTrip
			roundTrips = roundTrips[1:]
		}
	}
	return byLink, nil
}

// SiteNames returns the sites of the current topology in name order.
func (c *Cluster) SiteNames() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return listSiteNames(c.entries)
}

// Site returns the nodes of one site, or an empty group if there is no such site.
func (c *Cluster) Site(name string) (group Group) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if node := c.nodes[entry.Name]; node != nil && name != "" && entry.Site == name {
			group = append(group, node)
		}
	}
	return group
}

// IsolateSite drops all datagrams between a site and the others. Like the other cuts of sites, it also applies to the
// nodes that a later topology adds.
func (n *Network) IsolateSite(site string) (undo func()) {
	return n.dropDatagrams(nodeSet{Site: site}, 1)
}

// CutSiteLink drops the datagrams between two sites, which both still reach the others.
func (n *Network) CutSiteLink(firstSite, secondSite string) (undo func()) {
	first, second := nodeSet{Site: firstSite}, nodeSet{Site: secondSite}
	return n.addCuts(&cut{first, second, 1}, &cut{second, first, 1})
}

// CutSiteLinkOneWay drops the datagrams that sourceSite sends to destinationSite.
func (n *Network) CutSiteLinkOneWay(sourceSite, destinationSite string) (undo func()) {
	return n.addCuts(&cut{nodeSet{Site: sourceSite}, nodeSet{Site: destinationSite}, 1})
}

// GetRoundTrip returns the delay that Options.SiteRoundTrips adds to a round trip between two nodes.
func (n *Network) GetRoundTrip(firstNode, secondNode string) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return 2 * n.config.Delays[n.getSite(firstNode)][n.getSite(secondNode)]
}

// addSiteDelays starts a delay line for each link between siteNames. Call it at most once.
func (n *Network) addSiteDelays(siteNames []string, roundTrips []time.Duration) error {
	byLink, err := assignRoundTrips(siteNames, roundTrips)
	if err != nil {
		return err
	}
	delays := map[string]map[string]time.Duration{}
	for _, name := range siteNames {
		delays[name] = map[string]time.Duration{}
	}
	for link, roundTrip := range byLink {
		delays[link.source][link.destination] = roundTrip / 2
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.config.Delays = delays
	return n.publishConfig()
}
