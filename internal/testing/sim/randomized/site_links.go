package randomized

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// maxLinkOutage is the time from the failure of one link between sites until every tile is written and agreed.
const maxLinkOutage = 2 * time.Second

// drawSiteDelays puts the sites of half of the runs apart. Its random source is its own, like that of drawSites.
func (r *run) drawSiteDelays(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 13))
	if r.layout.siteCount == 0 || random.IntN(2) == 0 {
		return
	}
	choices := slices.DeleteFunc([]time.Duration{2, 7, 15, 20}, func(milliseconds time.Duration) bool {
		// An operator keeps the failure timeout well above the round trip.
		return 2*milliseconds*time.Millisecond > r.failureTimeout
	})
	layout, roundTrips := r.layout.siteLayout, map[[2]string]time.Duration{}
	for first := range layout.siteCount {
		for second := range first {
			roundTrip := pick(random, choices...) * time.Millisecond
			a, b := formatSiteName(first), formatSiteName(second)
			roundTrips[[2]string{a, b}], roundTrips[[2]string{b, a}] = roundTrip, roundTrip
			r.maxSiteRoundTrip = max(r.maxSiteRoundTrip, roundTrip)
		}
	}
	sites := map[*sim.Machine]string{}
	getSite := func(n *sim.Node) string {
		if sites[n.Machine] == "" {
			sites[n.Machine] = layout.getSite(n.Machine.Name)
		}
		return sites[n.Machine]
	}
	r.cluster.Network.GetPathDelay = func(from, to *sim.Node) time.Duration { return roundTrips[[2]string{getSite(from), getSite(to)}] / 2 }
}

// failSiteLink cuts the link between two sites in one direction or both, steadily or with flaps, until repair is called.
func (r *run) failSiteLink() (repair func()) {
	first := r.listSiteMachines(r.pickVictim().Machine)
	others := slices.DeleteFunc(slices.Clone(r.cluster.Machines), func(m *sim.Machine) bool { return slices.Contains(first, m) })
	if len(others) == 0 {
		return func() {}
	}
	r.LinkFailureCount++
	a, b := listNodesOf(first), listNodesOf(r.listSiteMachines(pick(r.random, others...)))
	network, isOneWay, isRepaired := &r.cluster.Network, r.random.IntN(2) == 0, false
	apply := func(change func(senders, receivers []*sim.Node)) {
		change(a, b)
		if !isOneWay {
			change(b, a)
		}
	}
	period := sim.Latency{Max: pick(r.random, 0, 0, 60*time.Millisecond, 600*time.Millisecond, 4*time.Second)}
	var flap func(isCut bool)
	flap = func(isCut bool) {
		switch {
		case isRepaired:
			return
		case isCut:
			apply(network.Block)
		default:
			apply(network.Unblock)
		}
		if period.Max > 0 {
			r.cluster.Schedule(period.Draw(r.random), func() { flap(!isCut) })
		}
	}
	flap(true)
	return func() {
		if !isRepaired {
			isRepaired = true
			apply(network.Unblock)
		}
	}
}

func (r *run) breakSiteLink() {
	repair := r.failSiteLink()
	r.linkRepairs = append(r.linkRepairs, repair)
	r.scheduleWhileActive(max(r.drawFaultDuration(), r.drawFaultDuration()), repair)
}

func (r *run) repairSiteLinks() {
	for _, repair := range r.linkRepairs {
		repair()
	}
	r.linkRepairs = nil
}

// checkLinkFailure requires that every tile serves, at any time of the failure of one link, and that none fails over for it.
func (r *run) checkLinkFailure() {
	isMoving, revision := len(r.operations) > 0, r.cluster.State.Revision
	settled := slices.DeleteFunc(slices.Clone(r.tiles), r.isAwayFromPreferredNode)
	repair := r.failSiteLink()
	for range 2 {
		r.checkService(service{timeout: maxLinkOutage})
		r.runClients(r.drawOutageDuration())
	}
	repair()
	if index := slices.IndexFunc(settled, r.isAwayFromPreferredNode); index >= 0 && !isMoving && r.cluster.State.Revision == revision {
		tile := settled[index].Name
		r.cluster.Failf("P8: %s has failed over to %s, although only one link between sites has failed", tile, r.cluster.GetOwner(tile))
	}
	r.awaitOperations(maxCommandTime)
	r.waitUntilRedundant()
}

// isAwayFromPreferredNode also holds during a handover, when the tile has no owner.
func (r *run) isAwayFromPreferredNode(tile *topology.LocalTile) bool {
	owner := r.cluster.GetOwner(tile.Name)
	return owner != r.cluster.ListReplicas(tile.Name)[0] || owner.GetOwnerEpoch(tile.Name) == 0
}
