package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// nearestSites follows from siteRoundTrips.
var nearestSites = map[string]string{"s0": "s1", "s1": "s0", "s2": "s0"}

func (r *ring) getSite(n *sim.Node) string { return r.Topology.NodesByID[n.ID].Site }

// listOwnerSites returns the site of each tile's owner.
func (r *ring) listOwnerSites() (sites []string) {
	for _, route := range r.Topology.Routes {
		sites = append(sites, r.getSite(r.GetOwner(route.Tile)))
	}
	return sites
}

// requireNearestCommits requires that each tile's first backup is in the nearest site, and that a write waits only for that.
func (r *ring) requireNearestCommits() {
	r.t.Helper()
	for _, route := range r.Topology.Routes {
		replicas := r.ListReplicas(route.Tile)
		own, first := r.getSite(replicas[0]), r.getSite(replicas[1])
		r.require(first == nearestSites[own], "the first backup of %s in %s to be in %s, but it is in %s", route.Tile, own, nearestSites[own], first)
		shortest := time.Hour
		for range 3 {
			startedAt, key := r.Now(), promise.Key{Strip: route.Tile, Field: "note", Name: "probe"}
			request := &promise.Request{Tile: route.Tile, Writes: []*promise.Write{{Key: key}}}
			attempt := r.checker.SubmitWrite(request, func(*promise.Attempt) { shortest = min(shortest, r.Now()-startedAt) })
			r.RunFor(50 * time.Millisecond)
			r.require(attempt.Outcome == promise.OutcomeAcknowledged, "a write of %s, but it is %v", route.Tile, attempt.Outcome)
		}
		limit := siteRoundTrips[min(own, first)+max(own, first)] + 5*time.Millisecond
		r.require(shortest <= limit, "a write of %s in %s within %v, but it took %v", route.Tile, own, limit, shortest)
	}
}

func startRingWithDistances(t *testing.T, file *topology.File) *ring {
	r := startRing(t, file, func(options *sim.Options) { options.GetPathDelay = getSiteDelay })
	r.RunFor(2 * time.Second)
	return r
}

func TestFirstBackupIsInTheNearestSite(t *testing.T) {
	r := startRingWithDistances(t, addSites(makeRingFile(1, 6, 12), 3))
	revision := r.State.Revision
	r.RunFor(10 * time.Second)
	r.require(r.State.Revision == revision, "the order to be stable, but the revision went from %d to %d", revision, r.State.Revision)
	r.isStopping = true
	r.RunFor(time.Second)
	r.requireNearestCommits()
}

func TestOwnersStayInTheirSiteAfterARepairAndARemoval(t *testing.T) {
	file := addSites(makeRingFile(1, 9, 9), 3)
	r := startRingWithDistances(t, file)
	expected := r.listOwnerSites()
	requireSites := func() {
		t.Helper()
		r.awaitSettled()
		r.RunFor(time.Second)
		r.require(slices.Equal(r.listOwnerSites(), expected), "the owners to be in %v, but they are in %v", expected, r.listOwnerSites())
	}
	r.Nodes[4].Machine.Wipe()
	r.waitUntil("the repair", func() bool { return r.countReplicas(r.Nodes[4]) == 0 })
	requireSites()

	next := addSites(makeRingFile(2, 9, 9), 3)
	next.Nodes, next.Tiles[8].Node = next.Nodes[:8], "n7"
	r.apply(next, false)
	requireSites()
	r.isStopping = true
	r.RunFor(time.Second)
	r.requireNearestCommits()
}

func TestOwnersReturnToTheirSite(t *testing.T) {
	r := startRingWithDistances(t, addSites(makeRingFile(1, 6, 24), 3))
	expected := r.listOwnerSites()
	for _, n := range r.listSiteNodes("s0") {
		n.Machine.LosePower()
	}
	r.RunFor(2 * repairDelay)
	for _, site := range []string{"s1", "s2"} {
		count := len(slices.DeleteFunc(r.listOwnerSites(), func(other string) bool { return other != site }))
		r.require(count == 12, "%s to own half of the tiles, but it owns %d", site, count)
	}
	r.StartAll()
	r.RunFor(time.Second)
	r.awaitSettled()
	r.require(slices.Equal(r.listOwnerSites(), expected), "the owners to be in %v, but they are in %v", expected, r.listOwnerSites())
}
