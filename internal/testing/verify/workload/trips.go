package workload

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// A trip is a key that is created, handed from tile to tile along a strip, and deleted. Trips reuse their keys
// after random delays, so that some begin during a purge and others long after it.
const (
	// tripsPerWrite is the rate of trips relative to Options.WritesPerSecond.
	tripsPerWrite   = 0.08
	maxTripSteps    = 5
	maxStepDuration = 60 * time.Millisecond
	tripKeysPerTile = 5
	maxTripKeys     = 40
	// abandonedShare of the trips are not deleted, so their values must outlast every purge.
	abandonedShare = 0.15
)

func (w *Workload) createTripKeys(strip *model.Strip) (keys []*sheafv1.CellKey) {
	fields := w.header.Topology.Fields
	for index := range min(maxTripKeys, tripKeysPerTile*len(strip.Tiles)) {
		keys = append(keys, &sheafv1.CellKey{Strip: strip.Name, Field: fields[index%len(fields)].Name, Key: fmt.Sprintf("%s-trip-%d", w.header.KeyPrefix, index)})
	}
	return keys
}

// startTrips starts a goroutine in group that runs trips until ctx ends. A wide strip gets more of them.
func (w *Workload) startTrips(ctx context.Context, group *sync.WaitGroup) {
	random := w.newRandom()
	group.Go(func() {
		startAtRate(ctx, random, tripsPerWrite*w.options.WritesPerSecond, func(random *rand.Rand) {
			target := w.targets[Choose(random, w.tiles)]
			w.runTrip(ctx, random, target, Choose(random, target.strips))
		})
	})
}

func (w *Workload) runTrip(ctx context.Context, random *rand.Rand, target *target, strip *model.Strip) {
	keys := w.tripKeys[strip.Name]
	key := keys[int(math.Pow(random.Float64(), 2)*float64(len(keys)))]
	stepCount := 2 + random.IntN(maxTripSteps-1)
	for step := 0; step < stepCount && w.findIdleTime() == 0; step++ {
		write := &sheafv1.Write{Strip: key.GetStrip(), Field: key.GetField(), Key: key.GetKey()}
		if write.Delete = step == stepCount-1 && random.Float64() >= abandonedShare; !write.GetDelete() {
			write.Value = w.createValue(random, w.model.Fields[key.GetField()], false)
		}
		if step == 0 && random.Float64() < conditionalShare {
			// This holds once the previous trip has been purged.
			write.Precondition = &sheafv1.Precondition{}
		}
		w.chooseForwardingRoute(random, target).write(ctx, random, &sheafv1.WriteRequest{Tile: target.Name, Writes: []*sheafv1.Write{write}})
		if !Sleep(ctx, time.Duration(random.Int64N(int64(maxStepDuration)))) {
			return
		}
		target = w.targets[Choose(random, strip.Tiles)]
	}
}
