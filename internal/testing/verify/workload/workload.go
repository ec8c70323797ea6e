// Package workload runs the clients of a verification run and records all that they send and receive.
//
// The load is built to find mistakes, not to measure speed: a few hot keys that every sharing tile writes,
// reads that follow a write at once on the other side, retries that arrive late, and calls to any node, above
// all to deposed owners.
package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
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

// Workload is the set of clients of one run.
type Workload struct {
	options Options
	header  *history.Header
	model   *model.Model
	history *history.Writer
	strips  []*model.Strip
	targets map[*model.Tile]*target
	// tiles lists the keys of targets in a fixed order, so that a seed gives each client the same choices.
	tiles []*model.Tile
	// nodes lists the nodes that hold a replica of one of tiles.
	nodes []*nodeClient
	// busiestSides is empty unless the header names a busiest overlap.
	busiestSides []*target

	randomCount, streamCount, valueCount atomic.Uint64
	producers                            []*producer
}

// target is a tile, with the strips of it that the run writes and the overlaps that carry them.
type target struct {
	*model.Tile
	state    *tileState
	replicas []*nodeClient
	strips   []*model.Strip
	overlaps []*model.Overlap
}

// New prepares the clients for the strips that header names. secrets is nil for a cluster without credentials.
func New(header *history.Header, options Options, secrets *credentials.Client, output *history.Writer) (*Workload, error) {
	topology, err := model.New(header.Topology)
	if err != nil {
		return nil, err
	}
	strips, err := topology.ResolveStrips(header.Strips)
	if err != nil {
		return nil, err
	}
	w := &Workload{
		options: options, header: header, model: topology, history: output, strips: strips,
		targets: map[*model.Tile]*target{},
	}
	nodesByAddress := map[string]*nodeClient{}
	findClient := func(name string) *nodeClient {
		node := topology.Nodes[name]
		if nodesByAddress[node.ClientAddress] == nil {
			client := newNodeClient(node, secrets, output)
			client.nodesByAddress, nodesByAddress[node.ClientAddress] = nodesByAddress, client
			w.nodes = append(w.nodes, client)
		}
		return nodesByAddress[node.ClientAddress]
	}
	for _, strip := range strips {
		for _, tile := range strip.Tiles {
			if w.targets[tile] == nil {
				preferred := findClient(tile.Replicas[0])
				created := &target{Tile: tile, state: &tileState{owner: preferred, previousOwner: preferred}}
				for _, name := range tile.Replicas {
					created.replicas = append(created.replicas, findClient(name))
				}
				w.targets[tile], w.tiles = created, append(w.tiles, tile)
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
	for _, tile := range w.tiles {
		for _, style := range []writeStyle{styleAnonymous, styleUnary, styleStream} {
			w.producers = append(w.producers, &producer{
				workload: w, target: w.targets[tile], style: style, random: w.newRandom(),
				id: fmt.Sprintf("%s%d", header.KeyPrefix, len(w.producers)),
			})
		}
	}
	return w, w.addBusiestSides()
}

// Close releases the connections.
func (w *Workload) Close() {
	for _, client := range w.nodes {
		for _, transport := range client.transports {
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
	w.startBusiestWriters(ctx, &group)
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
	start(func(random *rand.Rand) { w.runSurveys(ctx, random) })
	group.Wait()
}

func (w *Workload) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(w.header.Seed, w.randomCount.Add(1)))
}

// Sleep waits for duration. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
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
