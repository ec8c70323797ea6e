// Package workload runs the clients of a verification run and records all that they send and receive.
//
// The load is built to find mistakes, not to measure speed: a few hot keys that every sharing tile writes,
// reads that follow a write at once on the other side, retries that arrive late, and calls to any node, above
// all to deposed owners.
package workload

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// failureDelay keeps a client from spinning on a node that is down.
const failureDelay = 50 * time.Millisecond

// Options sets the intensity of the load.
type Options struct {
	// WritesPerSecond and ReadsPerSecond are upper bounds for the whole run.
	WritesPerSecond float64
	ReadsPerSecond  float64
	// BusiestWritesPerSecond is the rate of further writes to the header's busiest overlap, half from each side.
	BusiestWritesPerSecond float64
	KeysPerStrip           int
	// WatchersPerTile is the number of streams that watch all of a tile's overlaps.
	WatchersPerTile   int
	HeartbeatInterval time.Duration
}

// Workload is the set of clients of one generation of the topology.
type Workload struct {
	*runState
	model   *model.Model
	strips  []*model.Strip
	targets map[*model.Tile]*target
	// keys and tripKeys list the keys of each strip by its name, the most often written first.
	keys, tripKeys map[string][]*sheafv1.CellKey
	// tiles lists the keys of targets in a fixed order, so that a seed gives each client the same choices.
	tiles []*model.Tile
	// nodes lists the nodes that are called and probed: all, or those on which the file of an attached cluster
	// places one of tiles.
	nodes []*nodeClient
	// busiestSides is empty unless the header names a busiest overlap.
	busiestSides []*target
	// producers excludes retiredProducers, those of the earlier generations.
	producers, retiredProducers []*producer
}

// runState is what the workloads of all generations share.
type runState struct {
	options Options
	header  *history.Header
	secrets *credentials.Client
	history *history.Writer
	library *client.Client
	// clientsByName and clientsByAddress hold a *nodeClient for each node, and tileStates a *tileState by tile name.
	clientsByName, clientsByAddress, tileStates sync.Map

	randomCount, streamCount, valueCount atomic.Uint64
	// OverlapTimeoutMs is the timeoutMs of the reads from which P8 demands agreement, or 0 for the default.
	OverlapTimeoutMs atomic.Uint32
}

// target is a tile, with the strips of it that the run writes and the overlaps that carry them.
type target struct {
	*model.Tile
	state    *tileState
	strips   []*model.Strip
	overlaps []*model.Overlap
}

// New prepares the clients for the strips that header names. secrets is nil for a cluster without credentials.
func New(header *history.Header, options Options, secrets *credentials.Client, output *history.Writer) (*Workload, error) {
	topology, err := model.New(header.Topology)
	if err != nil {
		return nil, err
	}
	empty := &Workload{runState: &runState{options: options, header: header, secrets: secrets, history: output}}
	return empty.createSuccessor(topology, header.Strips)
}

// Extend returns the clients for a later generation. They also use all that it adds.
func (w *Workload) Extend(file *model.File) (*Workload, error) {
	topology, err := model.New(file)
	if err != nil {
		return nil, err
	}
	names := nameStrips(w.strips)
	for _, name := range slices.Sorted(maps.Keys(topology.Strips)) {
		if w.model.Strips[name] == nil {
			names = append(names, name)
		}
	}
	return w.createSuccessor(topology, names)
}

func (w *Workload) createSuccessor(topology *model.Model, stripNames []string) (*Workload, error) {
	strips, err := topology.ResolveStrips(stripNames)
	if err != nil {
		return nil, err
	}
	next := &Workload{
		runState: w.runState, model: topology, strips: strips, targets: map[*model.Tile]*target{},
		keys: map[string][]*sheafv1.CellKey{}, tripKeys: map[string][]*sheafv1.CellKey{},
		retiredProducers: slices.Concat(w.retiredProducers, w.producers),
	}
	for index := range topology.File.Nodes {
		if client := next.findClient(&topology.File.Nodes[index]); !w.header.ExternalFaults {
			next.nodes = append(next.nodes, client)
		}
	}
	for index, strip := range strips {
		next.keys[strip.Name] = w.extendKeys(topology, strip, index)
		next.tripKeys[strip.Name] = next.createTripKeys(strip)
		next.addStrip(strip)
	}
	for _, tile := range next.tiles {
		for _, style := range []writeStyle{styleAnonymous, styleUnary, styleStream} {
			next.producers = append(next.producers, &producer{
				workload: next, target: next.targets[tile], style: style, random: next.newRandom(),
				id: fmt.Sprintf("%s%d", w.header.KeyPrefix, len(next.retiredProducers)+len(next.producers)),
			})
		}
	}
	return next, next.addBusiestSides()
}

// findClient returns the client of node, which it creates at the first call.
func (w *Workload) findClient(node *model.Node) *nodeClient {
	client := newNodeClient(node, w.secrets, w.history)
	client.clientsByAddress = &w.clientsByAddress
	stored, _ := w.clientsByName.LoadOrStore(node.Name, client)
	w.clientsByAddress.Store(node.ClientAddress, stored)
	return stored.(*nodeClient)
}

func (w *Workload) addStrip(strip *model.Strip) {
	for _, tile := range strip.Tiles {
		if w.targets[tile] == nil {
			replicas := w.findClients(tile.Replicas)
			state, _ := w.tileStates.LoadOrStore(tile.Name, &tileState{owner: replicas[0], previousOwner: replicas[0], replicas: replicas})
			w.targets[tile], w.tiles = &target{Tile: tile, state: state.(*tileState)}, append(w.tiles, tile)
			for _, client := range replicas {
				if !slices.Contains(w.nodes, client) {
					w.nodes = append(w.nodes, client)
				}
			}
		}
		w.targets[tile].strips = append(w.targets[tile].strips, strip)
	}
	for _, overlap := range strip.Overlaps {
		for _, tile := range overlap.Tiles {
			if target := w.targets[tile]; !slices.Contains(target.overlaps, overlap) {
				target.overlaps = append(target.overlaps, overlap)
			}
		}
	}
}

// Close releases the connections of all generations.
func (w *Workload) Close() {
	if w.library != nil {
		w.library.Close()
	}
	for _, client := range w.clientsByName.Range {
		for _, transport := range client.(*nodeClient).transports {
			transport.CloseIdleConnections()
		}
	}
}

// RunWriters writes until ctx ends. The writers also read what they wrote, until readContext ends.
func (w *Workload) RunWriters(ctx, readContext context.Context) {
	var group sync.WaitGroup
	for _, producer := range w.producers {
		group.Go(func() { producer.run(ctx, readContext) })
	}
	w.startTrips(ctx, &group)
	w.startMoves(ctx, &group)
	w.startBusiestWriters(ctx, &group)
	w.startLibraryCalls(ctx, readContext, &group)
	group.Wait()
}

// RunReaders reads, watches and surveys the cluster until ctx ends.
func (w *Workload) RunReaders(ctx context.Context) {
	var group sync.WaitGroup
	start := func(client func(*rand.Rand)) {
		random := w.newRandom()
		group.Go(func() { client(random) })
	}
	for index, tile := range w.tiles {
		target := w.targets[tile]
		start(func(random *rand.Rand) {
			startAtRate(ctx, random, w.options.ReadsPerSecond/float64(len(w.tiles)), func(random *rand.Rand) { w.readTarget(ctx, random, target) })
		})
		if len(target.overlaps) == 0 {
			continue
		}
		for range w.options.WatchersPerTile {
			start(func(random *rand.Rand) { w.runWatcher(ctx, random, target, false) })
		}
		if index == 0 {
			start(func(random *rand.Rand) { w.runWatcher(ctx, random, target, true) })
		}
	}
	w.startBusiestReaders(ctx, start)
	w.startLibraryWatchers(ctx, &group)
	if w.options.WatchersPerTile > 0 {
		group.Go(func() { w.runDistrictWatcher(ctx) })
	}
	start(func(random *rand.Rand) { w.runSurveys(ctx, random) })
	group.Wait()
}

func (w *Workload) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(w.header.Seed, w.randomCount.Add(1)))
}

// Sleep waits for duration. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return wait.Sleep(ctx, duration) == nil && ctx.Err() == nil
}

// repeatAtRate calls operation with exponential gaps until ctx ends. It never makes up for lost time.
// operation returns the number of calls that it made, or 0 after a failure.
func repeatAtRate(ctx context.Context, random *rand.Rand, callsPerSecond float64, operation func() int) {
	for delay := time.Duration(0); Sleep(ctx, delay); {
		start := time.Now()
		if callCount := operation(); callCount == 0 {
			delay = failureDelay
		} else {
			delay = time.Duration(random.ExpFloat64()*float64(callCount)/callsPerSecond*float64(time.Second)) - time.Since(start)
		}
	}
}

// startAtRate starts operation in a new goroutine, with exponential gaps, until ctx ends, and waits for all. Calls
// thus keep arriving at a paused node, which must answer them correctly when it resumes. callTimeout bounds
// their number.
func startAtRate(ctx context.Context, random *rand.Rand, callsPerSecond float64, operation func(*rand.Rand)) {
	var group sync.WaitGroup
	defer group.Wait()
	repeatAtRate(ctx, random, callsPerSecond, func() int {
		child := rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
		group.Go(func() { operation(child) })
		return 1
	})
}

// Choose returns a random element of items, which must not be empty.
func Choose[T any](random *rand.Rand, items []T) T {
	return items[random.IntN(len(items))]
}
