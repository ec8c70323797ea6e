package client

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

const (
	// refreshInterval limits the topology requests that failures cause. A response for 2,000 nodes has
	// about 200 kB.
	refreshInterval = 250 * time.Millisecond
	// refreshSampleSize nodes besides the seeds are asked, since the seeds may be down or, during a
	// rolling restart, on an old generation.
	refreshSampleSize = 3
	// hedgeDelay is the time after which a silent node is no longer the only one asked.
	hedgeDelay = 100 * time.Millisecond
)

// routeTable is immutable.
type routeTable struct {
	// topology is nil until a node has answered.
	topology        *sheafv1.GetTopologyResponse
	addressesByTile map[string]string
	nodeAddresses   []string
}

type topologyReply struct {
	address  string
	topology *sheafv1.GetTopologyResponse
	err      error
}

// router maps tiles to addresses, following the highest topology generation that it has seen.
type router struct {
	ctx            context.Context
	config         Config
	transport      *transport
	routeAddresses []string

	table   atomic.Pointer[routeTable]
	fetches singleflight.Group
	// nextRefreshTime is when requestRefresh acts again, in nanoseconds since startTime.
	nextRefreshTime atomic.Int64
	startTime       time.Time
	// bypassedTiles holds the tiles that use the topology's address instead of their entry of Config.Routes.
	bypassedTiles sync.Map
	// latestReply is the one that ended the latest successful refresh.
	latestReply atomic.Pointer[topologyReply]
}

func newRouter(ctx context.Context, config Config, transport *transport) *router {
	config.Routes = maps.Clone(config.Routes)
	r := &router{ctx: ctx, config: config, transport: transport, startTime: time.Now()}
	r.routeAddresses = slices.Compact(slices.Sorted(maps.Values(config.Routes)))
	r.table.Store(&routeTable{addressesByTile: config.Routes, nodeAddresses: r.routeAddresses})
	return r
}

// getAddress returns "" for an unknown tile.
func (r *router) getAddress(tile string) string {
	if address := r.config.Routes[tile]; address != "" {
		if _, isBypassed := r.bypassedTiles.Load(tile); !isBypassed {
			return address
		}
	}
	return r.table.Load().addressesByTile[tile]
}

// reportFailure refreshes the routes. A tile leaves its entry of Config.Routes, which may be a proxy, only
// for an address that answers, and returns to it after the next failure.
func (r *router) reportFailure(tile string) {
	r.requestRefresh()
	address := r.table.Load().addressesByTile[tile]
	if _, wasBypassed := r.bypassedTiles.LoadAndDelete(tile); wasBypassed || r.config.Routes[tile] == "" || r.config.Routes[tile] == address {
		return
	}
	r.fetches.DoChan(tile, func() (any, error) {
		ctx, cancel := context.WithTimeout(r.ctx, r.config.ResponseTimeout)
		defer cancel()
		_, err := r.transport.getService(address).GetNodeStatus(ctx, &sheafv1.GetNodeStatusRequest{})
		if err == nil {
			r.bypassedTiles.Store(tile, true)
		}
		return nil, err
	})
}

// resolveTile returns the address of the tile's node. It refreshes the routes for an unknown tile,
// which a new generation may have added.
func (r *router) resolveTile(ctx context.Context, tile string) (string, error) {
	if address := r.getAddress(tile); address != "" {
		return address, nil
	}
	if err := r.refresh(ctx); err != nil {
		return "", fmt.Errorf("tile %q has no route: %w", tile, err)
	}
	if address := r.getAddress(tile); address != "" {
		return address, nil
	}
	return "", newCodedError(connect.CodeNotFound, "tile %q is not in the topology", tile)
}

// requestRefresh starts a refresh in the background, unless one was requested within refreshInterval.
func (r *router) requestRefresh() {
	now, next := int64(time.Since(r.startTime)), r.nextRefreshTime.Load()
	if now >= next && r.nextRefreshTime.CompareAndSwap(next, now+int64(refreshInterval)) {
		r.startRefresh()
	}
}

// refresh fetches the topology. Concurrent calls share one fetch.
func (r *router) refresh(ctx context.Context) error {
	select {
	case result := <-r.startRefresh():
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (r *router) startRefresh() <-chan singleflight.Result {
	return r.fetches.DoChan("", func() (any, error) { return nil, r.fetchTopology() })
}

// listCandidates returns a sample of the known nodes, and the seeds.
func (r *router) listCandidates() []string {
	nodes := r.table.Load().nodeAddresses
	var candidates []string
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), refreshSampleSize)] {
		candidates = append(candidates, nodes[index])
	}
	sample := slices.Clone(candidates)
	// The topology's addresses may all be unreachable, so a few of Config.Routes stay candidates.
	for _, seed := range slices.Concat(r.config.Seeds, r.routeAddresses[:min(len(r.routeAddresses), refreshSampleSize)]) {
		if !slices.Contains(sample, seed) {
			candidates = append(candidates, seed)
		}
	}
	return candidates
}

// fetchTopology asks the candidates in turn, the next one after a failure or hedgeDelay, and adopts
// the first response.
func (r *router) fetchTopology() error {
	ctx, cancel := context.WithTimeout(r.ctx, r.config.ResponseTimeout)
	defer cancel()
	candidates := r.listCandidates()
	replies := make(chan topologyReply, len(candidates))
	var failures []error
	for askedCount := 0; len(failures) < len(candidates); {
		if askedCount < len(candidates) {
			go func(address string) {
				topology, err := r.transport.getService(address).GetTopology(ctx, &sheafv1.GetTopologyRequest{})
				replies <- topologyReply{address, topology, normalizeError(ctx, err)}
			}(candidates[askedCount])
			askedCount++
		}
		select {
		case reply := <-replies:
			if reply.err == nil {
				r.adoptTopology(reply.topology)
				r.latestReply.Store(&reply)
				return nil
			}
			failures = append(failures, fmt.Errorf("node at %s: %w", reply.address, reply.err))
		case <-time.After(hedgeDelay):
		}
	}
	if len(failures) > 1 {
		return fmt.Errorf("%w (and %d other nodes failed)", failures[0], len(failures)-1)
	}
	return failures[0]
}

func (r *router) adoptTopology(topology *sheafv1.GetTopologyResponse) {
	current := r.table.Load()
	if current.topology != nil && topology.Generation <= current.topology.Generation {
		return
	}
	// Config.Routes may be of a later generation than the response, so its other tiles stay.
	table := &routeTable{topology: topology, addressesByTile: map[string]string{}}
	maps.Copy(table.addressesByTile, r.config.Routes)
	addressesByNode := make(map[string]string, len(topology.Nodes))
	for _, node := range topology.Nodes {
		addressesByNode[node.Name] = node.ClientAddress
		table.nodeAddresses = append(table.nodeAddresses, node.ClientAddress)
	}
	for _, tile := range topology.Tiles {
		table.addressesByTile[tile.Name] = addressesByNode[tile.Node]
	}
	r.table.Store(table)
}
