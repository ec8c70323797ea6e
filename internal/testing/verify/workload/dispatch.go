package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const (
	dispatchKeyCount = 4
	// Each tile refreshes each key about once a second, so some readings expire and some do not.
	readingsPerSecond      = 12
	dispatchReadsPerSecond = 30
	racesPerSecond         = 8
	// maxQueueDelayMs is how long before its write a reading may have been observed.
	maxQueueDelayMs = 1000
)

// RunDispatch writes readings and races for claims on the tiles of model.File.Dispatch, if there are any, until ctx ends.
func (w *Workload) RunDispatch(ctx context.Context) {
	if w.header.Topology.Dispatch == nil {
		return
	}
	var group sync.WaitGroup
	// A generator from newRandom would change the other clients' choices for a seed.
	seeds := rand.New(rand.NewPCG(^w.header.Seed, ^uint64(len(w.retiredProducers))))
	start := func(callsPerSecond float64, operation func(context.Context, *rand.Rand, string)) {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		group.Go(func() {
			startAtRate(ctx, random, callsPerSecond, func(random *rand.Rand) {
				if w.findIdleTime() == 0 {
					operation(ctx, random, fmt.Sprint(random.IntN(dispatchKeyCount)))
				}
			})
		})
	}
	start(readingsPerSecond, w.writeReading)
	start(racesPerSecond, w.raceForClaim)
	start(dispatchReadsPerSecond, func(ctx context.Context, random *rand.Rand, key string) {
		w.readDispatchCell(ctx, random, model.ReadingField, key)
	})
	group.Wait()
}

func (w *Workload) chooseDispatchTile(random *rand.Rand) string {
	return Choose(random, w.header.Topology.Dispatch.Tiles).Name
}

// sendDispatchWrite goes through the Go client, gRPC or JSON.
func (w *Workload) sendDispatchWrite(ctx context.Context, random *rand.Rand, tile string, write *sheafv1.Write) {
	request := &sheafv1.WriteRequest{Tile: tile, Writes: []*sheafv1.Write{write}}
	if random.IntN(3) == 0 {
		w.recordLibraryCall(ctx, history.KindDispatchWrite, request, func(ctx context.Context) (proto.Message, error) {
			results, err := w.library.Write(ctx, tile, write)
			return &sheafv1.WriteResponse{Results: results}, err
		})
		return
	}
	node := w.chooseLiveNode(random)
	recordCall(ctx, route{nodeClient: node}, history.KindDispatchWrite, node.chooseProtocol(random).Write, request)
}

// readDispatchCell returns nil if the read fails.
func (w *Workload) readDispatchCell(ctx context.Context, random *rand.Rand, field, key string) *sheafv1.Cell {
	node := w.chooseLiveNode(random)
	request := &sheafv1.ReadTileRequest{Tile: w.chooseDispatchTile(random), Keys: []*sheafv1.CellKey{{Strip: model.DispatchStrip, Field: field, Key: key}}}
	response, _ := recordCall(ctx, route{nodeClient: node}, history.KindDispatchRead, node.chooseProtocol(random).ReadTile, request)
	if len(response.GetCells()) == 0 {
		return nil
	}
	return response.Cells[0]
}

func (w *Workload) writeReading(ctx context.Context, random *rand.Rand, key string) {
	write := client.Put(model.DispatchStrip, model.ReadingField, key, client.Number(float64(random.IntN(2*model.ReadingTolerance))))
	write.ObservedAtMs = uint64(w.history.Now().Milliseconds()) + 1 + random.Uint64N(maxQueueDelayMs)
	w.sendDispatchWrite(ctx, random, w.chooseDispatchTile(random), write)
}

// raceForClaim claims a key at every tile at once, and then checks the precondition that the winner has outdated.
func (w *Workload) raceForClaim(ctx context.Context, random *rand.Rand, key string) {
	current := w.readDispatchCell(ctx, random, model.HolderField, key)
	if current == nil {
		return
	}
	var racers sync.WaitGroup
	for _, tile := range w.header.Topology.Dispatch.Tiles {
		child := rand.New(rand.NewPCG(random.Uint64(), 0))
		racers.Go(func() {
			w.sendDispatchWrite(ctx, child, tile.Name, client.Claim(model.DispatchStrip, model.HolderField, key, client.Text(tile.Name), current))
		})
	}
	racers.Wait()
	if random.IntN(2) == 0 {
		current = w.readDispatchCell(ctx, random, model.HolderField, key)
	}
	w.sendDispatchWrite(ctx, random, w.chooseDispatchTile(random), client.Check(model.DispatchStrip, model.HolderField, key, client.IfUnchanged(current)))
}
