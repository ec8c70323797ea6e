package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const (
	// busiestStreamsPerSide keeps writes arriving while other streams wait for their acknowledgements.
	busiestStreamsPerSide = 4
	// maxBusiestPipelined lets a stream make up for a pause within a fraction of a second.
	maxBusiestPipelined = 64
	// readsPerSecondPerReader leaves each reader several milliseconds for a call.
	readsPerSecondPerReader = 100
	// busiestWritesPerRead is the ratio in the city load.
	busiestWritesPerRead = 6
)

// addBusiestSides prepares both sides of the header's busiest overlap. Their writers use the
// strips that no third tile shares.
func (w *Workload) addBusiestSides() error {
	if w.header.BusiestOverlap == "" {
		return nil
	}
	overlap := w.model.Overlaps[w.header.BusiestOverlap]
	borders := slices.DeleteFunc(slices.Clone(w.strips), func(s *model.Strip) bool { return len(s.Tiles) != 2 || !slices.Contains(s.Overlaps, overlap) })
	if len(borders) == 0 {
		return fmt.Errorf("overlap %q carries no selected strip of two tiles", w.header.BusiestOverlap)
	}
	for _, tile := range overlap.Tiles {
		side := *w.targets[tile]
		side.strips, side.overlaps = borders, []*model.Overlap{overlap}
		w.busiestSides = append(w.busiestSides, &side)
	}
	return nil
}

// startBusiestWriters starts goroutines in group that write until ctx ends.
func (w *Workload) startBusiestWriters(ctx context.Context, group *sync.WaitGroup) {
	for _, side := range w.busiestSides {
		for range busiestStreamsPerSide {
			p := &producer{workload: w, target: side, random: w.newRandom()}
			group.Go(func() { p.writeOnSchedule(ctx, w.options.BusiestWritesPerSecond/(2*busiestStreamsPerSide)) })
		}
	}
}

// writeOnSchedule sends single anonymous writes. Unlike run, it is never idle and makes up for lost time.
func (p *producer) writeOnSchedule(ctx context.Context, writesPerSecond float64) {
	defer p.closeStream()
	w := p.workload
	for dueAt := time.Now(); Sleep(ctx, time.Until(dueAt)); {
		var requests []*sheafv1.WriteRequest
		for now := time.Now(); !dueAt.After(now) && len(requests) < maxBusiestPipelined; {
			key := w.chooseKey(p.random, p.target)
			write := &sheafv1.Write{Strip: key.GetStrip(), Field: key.GetField(), Key: key.GetKey()}
			write.Value = w.createValue(p.random, w.model.Fields[key.GetField()], false)
			requests = append(requests, &sheafv1.WriteRequest{Tile: p.target.Name, Writes: []*sheafv1.Write{write}})
			dueAt = dueAt.Add(time.Duration(p.random.ExpFloat64() / writesPerSecond * float64(time.Second)))
		}
		if failures := p.sendPipelined(ctx, requests); p.stream == nil && failures[0] != nil {
			Sleep(ctx, failureDelay)
		}
	}
}

// startBusiestReaders passes the readers of both sides of the busiest overlap to start. Each reads the
// tile's own cells first, which is the naive policy's answer.
func (w *Workload) startBusiestReaders(ctx context.Context, start func(func(*rand.Rand))) {
	sideRate := w.options.BusiestWritesPerSecond / busiestWritesPerRead / 2
	readerCount := 1 + int(sideRate/readsPerSecondPerReader)
	for _, side := range w.busiestSides {
		for range readerCount {
			start(func(random *rand.Rand) {
				repeatAtRate(ctx, random, sideRate/float64(readerCount), func() int {
					w.readLocally(ctx, random, side, side.overlaps[0].Strips)
					if w.readOverlap(ctx, random, w.chooseLiveRoute(random, side), side, side.overlaps[0]) != nil {
						return 0
					}
					return 1
				})
			})
		}
	}
}
