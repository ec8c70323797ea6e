package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client/internal/routing"
)

const (
	// refreshInterval limits the topology requests that failures cause. A response for 2,000 nodes has
	// about 200 kB.
	refreshInterval = 250 * time.Millisecond
	// refreshSampleSize nodes and as many addresses of Config.Routes are asked besides the seeds, since those may
	// be down or removed.
	refreshSampleSize = 3
	// hedgeDelay is the time after which a silent node is no longer the only one asked.
	hedgeDelay = 100 * time.Millisecond
	// largeHedgeDelay replaces it for all routes of a large cluster. Each such response takes about 100 ms and 20 MB to decode.
	largeHedgeDelay = 500 * time.Millisecond
	// probeTimeout is what a firewall in front of the nodes adds to the first refresh.
	probeTimeout = 250 * time.Millisecond
	// confirmationTimeout is how long a node waits for a silent replica before it answers not_found.
	confirmationTimeout = time.Second
	// failurePenalty is how long an address that may be cut off from the cluster is asked last.
	failurePenalty = 30 * time.Second
)

// routeTable is immutable.
type routeTable struct {
	// topology is nil until a node has answered. source is the address from which it came.
	topology *sheafv1.GetTopologyResponse
	source   string
	// canReachNodes is false if the first source was a proxy, and its node did not answer at its own address.
	canReachNodes   bool
	routesByTile    map[string]*route
	addressesByNode map[string]string
	nodeAddresses   map[string]bool
	exclusiveFields []string
	// spareNodes is a sample of nodeAddresses.
	spareNodes []string
}

func (t *routeTable) hasNode(address string) bool { return t.nodeAddresses[address] }

type topologyReply struct {
	address  string
	request  *sheafv1.GetTopologyRequest
	topology *sheafv1.GetTopologyResponse
	err      error
}

// router holds the route of each tile, following the highest revision that it has seen. It fetches the topology
// for each generation, and takes the placements in between from the owner watches.
type router struct {
	ctx    context.Context
	client *Client
	config Config
	// spareRoutes is a sample of the addresses of Config.Routes.
	spareRoutes []string

	table             atomic.Pointer[routeTable]
	ownerWatches      sync.Map // address to *ownerWatch
	livenessByAddress sync.Map // address to *liveness
	// failureTimes holds when each address last answered with failures that another may not have.
	failureTimes sync.Map // address to time.Time
	reachability routing.Reachability
	fetches      singleflight.Group
	selection    routeSelection
	// adoptMutex orders the changes of table. upgradeMutex keeps the owner watches from fetching one generation each.
	adoptMutex, upgradeMutex sync.Mutex
	// nextRefreshTime is when requestRefresh acts again, in nanoseconds since startTime.
	nextRefreshTime atomic.Int64
	startTime       time.Time
	// latestReply is the one that ended the latest successful refresh.
	latestReply atomic.Pointer[topologyReply]
}

func newRouter(client *Client) *router {
	r := &router{ctx: client.ctx, client: client, config: client.config, startTime: time.Now()}
	r.config.Routes = maps.Clone(r.config.Routes)
	r.spareRoutes = sampleAddresses(slices.Collect(maps.Values(r.config.Routes)))
	table := &routeTable{routesByTile: map[string]*route{}}
	for tile, address := range r.config.Routes {
		table.routesByTile[tile] = &route{router: r, tile: tile}
		table.routesByTile[tile].setTarget(endpoint{address: address})
	}
	r.table.Store(table)
	return r
}

// resolveTile returns the tile's route. It refreshes the routes for an unknown tile, which a new generation
// may have added or a large cluster has omitted, several times since a node may lag.
func (r *router) resolveTile(ctx context.Context, tile string) (*route, error) {
	route := r.table.Load().routesByTile[tile]
	if route == nil {
		defer r.selection.addWaiter(tile)()
	}
	for refreshCount := 0; route == nil; refreshCount++ {
		var unconfirmed error
		if refreshCount == refreshSampleSize {
			if unconfirmed = r.confirmAbsence(ctx, tile); unconfirmed == nil {
				return nil, newCodedError(connect.CodeNotFound, "tile %q is not in the topology", tile)
			}
		}
		err := r.refreshForNewRoute(ctx)
		if route = r.table.Load().routesByTile[tile]; route == nil && cmp.Or(err, unconfirmed) != nil {
			return nil, fmt.Errorf("tile %q has no route: %w", tile, cmp.Or(err, unconfirmed))
		}
	}
	if !route.isUsed.Load() {
		route.markUsed()
	}
	return route, nil
}

// confirmAbsence returns nil if the source of the latest topology answers a read of tile with not_found, for which a
// node needs a majority of the cluster state's replicas. Otherwise the next refresh prefers another node.
func (r *router) confirmAbsence(ctx context.Context, tile string) error {
	address := r.latestReply.Load().address
	_, err := callWithTimeout(ctx, r.config.ResponseTimeout+confirmationTimeout, func(ctx context.Context) (*sheafv1.ReadTileResponse, error) {
		return r.client.transport.getService(endpoint{address, true}).ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: tile})
	})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	if err == nil {
		return newCodedError(connect.CodeUnavailable, "node at %s has added the tile since it sent its topology", address)
	}
	r.recordFailure(address)
	return err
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
		return convertContextError(ctx)
	}
}

func (r *router) startRefresh() <-chan singleflight.Result {
	return r.fetches.DoChan("", func() (any, error) { return r.fetchTopology(r.ctx, r.listCandidates()) })
}

func sampleAddresses(addresses []string) []string { return drawAddresses(addresses, refreshSampleSize) }

// drawAddresses returns up to count distinct addresses, in a random order.
func drawAddresses(addresses []string, count int) []string {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), count)]
}

// recordFailure makes the refreshes within failurePenalty prefer other addresses.
func (r *router) recordFailure(address string) { r.failureTimes.Store(address, time.Now()) }

// listCandidates returns a sample of the known nodes and of Config.Routes, and the seeds. Those that have failed
// lately come last, in the order of their failures.
func (r *router) listCandidates() (candidates []string) {
	nodes := sampleAddresses(slices.Collect(maps.Keys(r.table.Load().nodeAddresses)))
	isListed := map[string]bool{}
	for _, address := range slices.Concat(nodes, sampleAddresses(slices.Collect(maps.Values(r.config.Routes))), r.config.Seeds) {
		if !isListed[address] {
			candidates, isListed[address] = append(candidates, address), true
		}
	}
	failureTimes := map[string]time.Time{}
	for _, address := range candidates {
		if failedAt, hasFailed := r.failureTimes.Load(address); hasFailed && time.Since(failedAt.(time.Time)) < failurePenalty {
			failureTimes[address] = failedAt.(time.Time)
		}
	}
	slices.SortStableFunc(candidates, func(a, b string) int { return failureTimes[a].Compare(failureTimes[b]) })
	return candidates
}

// fetchTopology asks the candidates in turn, the next one after a failure or the hedge delay, and adopts
// the first response, whose source it returns.
func (r *router) fetchTopology(ctx context.Context, candidates []string) (source string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan topologyReply, len(candidates))
	var failures []error
	delay := r.selection.getHedgeDelay(r.table.Load())
	for askedCount := 0; len(failures) < len(candidates); {
		if askedCount < len(candidates) {
			go func(address string) { replies <- r.requestTopology(ctx, address) }(candidates[askedCount])
			askedCount++
		}
		select {
		case reply := <-replies:
			if reply.err == nil {
				r.adoptTopology(reply)
				r.latestReply.Store(&reply)
				return reply.address, nil
			}
			failures = append(failures, fmt.Errorf("node at %s: %w", reply.address, reply.err))
		case <-time.After(delay):
		}
	}
	if len(failures) > 1 {
		return "", fmt.Errorf("%w (and %d other nodes failed)", failures[0], len(failures)-1)
	}
	return "", failures[0]
}

// requestTopology asks one address. Without Config.ClusterID, the first response decides which cluster the client belongs to.
func (r *router) requestTopology(ctx context.Context, address string) topologyReply {
	request := r.selection.buildRequest(r.table.Load())
	topology, err := callWithTimeout(ctx, r.config.ResponseTimeout, func(ctx context.Context) (*sheafv1.GetTopologyResponse, error) {
		return r.client.Service(address).GetTopology(ctx, request)
	})
	if err != nil {
		return topologyReply{address: address, err: err}
	}
	clusterID := url.PathEscape(topology.ClusterId)
	r.client.transport.clusterID.CompareAndSwap(nil, &clusterID)
	if err := r.client.transport.checkCluster(clusterID); err != nil {
		return topologyReply{address: address, err: connect.NewError(connect.CodeUnavailable, err)}
	}
	return topologyReply{address: address, request: request, topology: topology}
}

// isOutdated reports whether topology is of another generation than current, and precedes it.
func isOutdated(topology, current *sheafv1.GetTopologyResponse) bool {
	return topology.Generation != current.GetGeneration() &&
		cmp.Or(cmp.Compare(topology.Revision, current.GetRevision()), cmp.Compare(topology.Generation, current.GetGeneration())) < 0
}

func (r *router) adoptTopology(reply topologyReply) {
	source, topology := reply.address, reply.topology
	r.adoptMutex.Lock()
	defer r.adoptMutex.Unlock()
	current := r.table.Load()
	if isOutdated(topology, current.topology) {
		return
	}
	table := &routeTable{topology: topology, source: source, routesByTile: maps.Clone(current.routesByTile), addressesByNode: map[string]string{}, nodeAddresses: map[string]bool{}}
	if topology.Revision < current.topology.GetRevision() {
		table.topology = current.topology
	}
	table.exclusiveFields = listExclusiveFields(table.topology)
	for _, node := range topology.Nodes {
		table.addressesByNode[node.Name], table.nodeAddresses[node.ClientAddress] = node.ClientAddress, true
	}
	table.spareNodes = sampleAddresses(slices.Collect(maps.Keys(table.nodeAddresses)))
	table.canReachNodes = current.canReachNodes || table.hasNode(source) || r.probeNode(topology.Node, table.addressesByNode[topology.Node])
	isListed := make(map[string]bool, len(topology.Tiles))
	for _, tile := range topology.Tiles {
		if isListed[tile.Name] = true; table.routesByTile[tile.Name] == nil {
			table.routesByTile[tile.Name] = &route{router: r, tile: tile.Name}
			table.routesByTile[tile.Name].setTarget(endpoint{source, true})
		}
	}
	r.table.Store(table)
	for _, tile := range topology.Tiles {
		table.routesByTile[tile.Name].applyTopology(table, tile)
	}
	// A tile that the response lacks keeps its route: Config.Routes may be of a later generation, and a writer holds on to it.
	for tile, route := range table.routesByTile {
		if !isListed[tile] && (!topology.OmitsTiles || slices.Contains(reply.request.SelectedTiles, tile)) {
			route.applyRemoval(source)
		}
	}
}

// offerPlacements takes the placements that the node at address, which runs generation, has reported.
func (r *router) offerPlacements(address string, generation uint64, tiles []*sheafv1.TileRoute) {
	if table := r.table.Load(); generation > table.topology.GetGeneration() {
		go r.fetchGeneration(address, generation, tiles)
	} else {
		table.applyPlacements(tiles)
	}
}

func (t *routeTable) applyPlacements(tiles []*sheafv1.TileRoute) {
	for _, tile := range tiles {
		if route := t.routesByTile[tile.GetName()]; route != nil {
			route.offerPlacement(t, tile)
		}
	}
}

// fetchGeneration fetches the topology from address unless generation has arrived meanwhile, and then applies tiles.
func (r *router) fetchGeneration(address string, generation uint64, tiles []*sheafv1.TileRoute) {
	r.upgradeMutex.Lock()
	defer r.upgradeMutex.Unlock()
	if generation > r.table.Load().topology.GetGeneration() {
		if reply := r.requestTopology(r.ctx, address); reply.err == nil {
			r.adoptTopology(reply)
		} else {
			r.requestRefresh()
		}
	}
	r.table.Load().applyPlacements(tiles)
}

// probeNode reports whether the named node answers at address.
func (r *router) probeNode(name, address string) bool {
	ctx, cancel := context.WithTimeout(r.ctx, probeTimeout)
	defer cancel()
	status, err := r.client.Service(address).GetNodeStatus(ctx, &sheafv1.GetNodeStatusRequest{})
	return err == nil && status.Node == name
}
