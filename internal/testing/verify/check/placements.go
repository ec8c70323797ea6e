package check

import (
	"cmp"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// placementDelay is how long a responsive node may have had a placement before a poll shows it.
const placementDelay = 500 * time.Millisecond

// placement is a tile's replicas during an interval. From a change until the tile is next reported as redundant,
// any of the old and new nodes may be a voter.
type placement struct {
	interval
	// nodes may be replicas, and certainNodes are. They differ only during a change.
	nodes, certainNodes []string
	isChanging          bool
}

// route is the newest placement that the nodes have reported for a tile.
type route struct {
	nodes    []string
	revision uint64
	seenAt   time.Duration
}

// indexPlacements follows the placements that a record reports.
func (c *checker) indexPlacements(record *history.Record) {
	findFacts := func(name string) *tileFacts { return c.environment.tiles[c.model.Tiles[name]] }
	switch response := record.Response.(type) {
	case *sheafv1.GetTopologyResponse:
		for _, reported := range response.GetTiles() {
			// A node of revision 0 repeats its file, whose placements may be out of date.
			if tile := findFacts(reported.GetName()); tile != nil && response.GetRevision() > 0 {
				tile.addRoute(route{reported.GetReplicas(), reported.GetRevision(), record.End})
			}
		}
	case *sheafv1.GetNodeStatusResponse:
		for _, status := range response.GetTiles() {
			if tile := findFacts(status.GetTile()); tile != nil && status.GetOwned() && status.GetRedundant() && response.GetRevision() >= tile.route.revision {
				tile.endChange(record)
			}
		}
	case *sheafv1.GetClusterStatusResponse:
		for _, tile := range c.environment.tiles {
			if response.GetRedundancyRestored() && response.GetLowestRevision() >= tile.route.revision {
				tile.endChange(record)
			}
		}
	}
}

func (t *tileFacts) addRoute(next route) {
	if next.revision < t.route.revision || len(next.nodes) == len(t.route.nodes) && len(unite(next.nodes, t.route.nodes)) == len(next.nodes) {
		t.route.revision = max(t.route.revision, next.revision)
		return
	}
	t.route, t.replicas = next, unite(t.replicas, next.nodes)
	last := &t.placements[len(t.placements)-1]
	last.to = max(last.from, next.seenAt-placementDelay)
	certainNodes := slices.DeleteFunc(slices.Clone(last.certainNodes), func(name string) bool { return !slices.Contains(next.nodes, name) })
	t.placements = append(t.placements, placement{interval{last.to, forever}, unite(last.nodes, next.nodes), certainNodes, true})
}

// endChange notes that the call of record found the tile redundant.
func (t *tileFacts) endChange(record *history.Record) {
	if last := &t.placements[len(t.placements)-1]; last.isChanging && len(t.route.nodes) > 0 && t.route.seenAt < record.Start {
		last.to = record.End
		t.placements = append(t.placements, placement{interval{record.End, forever}, t.route.nodes, t.route.nodes, false})
	}
}

// listReplicas returns the nodes that may have been replicas of the tile from from to to.
func (t *tileFacts) listReplicas(from, to time.Duration) (nodes []string) {
	for _, placement := range t.placements {
		if placement.from <= to && from <= placement.to {
			nodes = unite(nodes, placement.nodes)
		}
	}
	return nodes
}

// listAddedReplicas returns the nodes that became replicas of the tile from from to to.
func (t *tileFacts) listAddedReplicas(from, to time.Duration) []string {
	return slices.DeleteFunc(t.listReplicas(from, to), func(name string) bool { return slices.Contains(t.listReplicas(from, from), name) })
}

// hadReplica reports whether the node certainly was a replica of the tile from from to to.
func (t *tileFacts) hadReplica(name string, from, to time.Duration) bool {
	return all(t.placements, func(p placement) bool { return p.from > to || from > p.to || slices.Contains(p.certainNodes, name) })
}

// unite returns the sorted union of two sets.
func unite[T cmp.Ordered](first, second []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}
