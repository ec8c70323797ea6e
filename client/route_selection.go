package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

const (
	// maxPrefetchedTileCount is the size of a cluster whose routes a client fetches all at once, which saves a round trip at the
	// first use of each tile. They take about 60 bytes each on the wire, and 600 in memory.
	maxPrefetchedTileCount = 2500
	// maxSelectedTileCount is the number of tiles from which a client of a larger cluster fetches all routes too.
	maxSelectedTileCount = 64
	maxTileNameBytes     = 200
)

// routeSelection decides which routes a topology request asks for.
type routeSelection struct {
	mutex sync.Mutex
	// waiterCounts counts the calls that wait for the route of each tile.
	waiterCounts  map[string]int
	needsAllTiles bool
}

// addWaiter makes the requests ask for tile until the result is called.
func (s *routeSelection) addWaiter(tile string) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiterCounts == nil {
		s.waiterCounts = map[string]int{}
	}
	s.waiterCounts[tile]++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.waiterCounts[tile]--
		if s.waiterCounts[tile] == 0 {
			delete(s.waiterCounts, tile)
		}
	}
}

// selectAll makes every later request ask for the whole topology.
func (s *routeSelection) selectAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.needsAllTiles = true
}

// buildRequest selects the routes of table, and those that a call waits for.
func (s *routeSelection) buildRequest(table *routeTable) *sheafv1.GetTopologyRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.needsAllTiles || len(table.routesByTile)+len(s.waiterCounts) > maxSelectedTileCount {
		return &sheafv1.GetTopologyRequest{}
	}
	tiles := slices.AppendSeq(slices.Collect(maps.Keys(table.routesByTile)), maps.Keys(s.waiterCounts))
	// The topology has no other name, and a request could not carry it.
	tiles = slices.DeleteFunc(tiles, func(tile string) bool { return len(tile) > maxTileNameBytes || !utf8.ValidString(tile) })
	return &sheafv1.GetTopologyRequest{MaxTileCount: maxPrefetchedTileCount, SelectedTiles: tiles}
}

func isLargeTopology(topology *sheafv1.GetTopologyResponse) bool {
	return topology.GetOmitsTiles() || len(topology.GetTiles()) > maxPrefetchedTileCount
}

func (s *routeSelection) getHedgeDelay(table *routeTable) time.Duration {
	if isLargeTopology(table.topology) && s.buildRequest(table).MaxTileCount == 0 {
		return largeHedgeDelay
	}
	return hedgeDelay
}

// refreshForNewRoute retries like a call if the tile may only have been omitted. Its first call then outlasts an outage
// just as if the route had been known.
func (r *router) refreshForNewRoute(ctx context.Context) error {
	if !r.table.Load().topology.GetOmitsTiles() {
		return r.refresh(ctx)
	}
	_, err := callWithRetries(ctx, r.client, nil, func(*target) (*struct{}, error) { return nil, r.refresh(ctx) })
	return err
}
