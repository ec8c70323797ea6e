package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// A move is a run of requests from one tile to the blocks of a wide strip, each sent when the previous one has ended. A lost or
// late message then lets a later write reach a third tile first, which no agreed version may show (P3(d)).
const (
	// movesPerWrite is the rate of moves relative to Options.WritesPerSecond.
	movesPerWrite    = 0.02
	maxMoveSteps     = 8
	blocksPerStrip   = 8
	wholeRouteShare  = 0.2
	minWideStripSize = 3
)

// startMoves starts a goroutine in group that runs moves until ctx ends.
func (w *Workload) startMoves(ctx context.Context, group *sync.WaitGroup) {
	var strips []*model.Strip
	for _, strip := range w.strips {
		if len(strip.Tiles) >= minWideStripSize {
			strips = append(strips, strip)
		}
	}
	if len(strips) == 0 {
		return
	}
	random := w.newRandom()
	group.Go(func() {
		startAtRate(ctx, random, movesPerWrite*w.options.WritesPerSecond, func(random *rand.Rand) { w.runMove(ctx, random, Choose(random, strips)) })
	})
}

// listBlockKeys returns the keys that moves write on strip.
func (w *Workload) listBlockKeys(strip *model.Strip) (keys []*sheafv1.CellKey) {
	for block := range blocksPerStrip {
		key := fmt.Sprintf("%s-block-%d", w.header.KeyPrefix, block)
		keys = append(keys, &sheafv1.CellKey{Strip: strip.Name, Field: w.header.Topology.Fields[0].Name, Key: key})
	}
	return keys
}

func (w *Workload) runMove(ctx context.Context, random *rand.Rand, strip *model.Strip) {
	target, keys := w.targets[Choose(random, strip.Tiles)], w.listBlockKeys(strip)
	field := w.model.Fields[keys[0].Field]
	block, stepCount := random.IntN(blocksPerStrip), 2+random.IntN(maxMoveSteps-1)
	for step := 0; step < stepCount && ctx.Err() == nil && w.findIdleTime() == 0; step++ {
		request, writeCount := &sheafv1.WriteRequest{Tile: target.Name}, 1
		if random.Float64() < wholeRouteShare {
			writeCount = blocksPerStrip
		}
		for range writeCount {
			block = (block + 1) % blocksPerStrip
			key := keys[block].Key
			request.Writes = append(request.Writes, &sheafv1.Write{Strip: strip.Name, Field: field.Name, Key: key, Value: w.createValue(random, field, false)})
		}
		w.chooseForwardingRoute(random, target).write(ctx, random, request)
	}
}
