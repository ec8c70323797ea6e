package randomized

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// pairInterval is far above the time between the two readings of a pair, and the span of a bucket.
const pairInterval = 3 * time.Second

// checkPairs requires of a recovered cluster that both tiles of an overlap pair two new readings once, with their exact difference.
func (r *run) checkPairs() {
	current := r.cluster.Topology
	index := slices.IndexFunc(current.Fields, func(field *topology.Field) bool {
		return field.SupersedesOwn && field.Type == cell.KindInteger && field.TTL == 0
	})
	if index < 0 || len(current.File.Overlaps) == 0 || !r.hasDefaultLimits || r.cluster.Err() != nil {
		return
	}
	random := rand.New(rand.NewPCG(uint64(r.cluster.Now()), 0))
	field, overlap := current.Fields[index], pick(random, current.File.Overlaps...)
	strip := pick(random, overlap.Strips...)
	getEpochs := func() [2]uint64 {
		return [2]uint64{r.checker.GetLatestOwnerEpoch(overlap.Tiles[0]), r.checker.GetLatestOwnerEpoch(overlap.Tiles[1])}
	}
	epochs := getEpochs()
	var readings [2]*promise.Write
	var startTime time.Duration
	// A wrong clock can cost the first pair of a cell, so only the second is checked.
	for range 2 {
		r.cluster.RunFor(pairInterval)
		startTime = r.cluster.Now()
		for side, tile := range overlap.Tiles {
			readings[side] = &promise.Write{Key: promise.Key{Strip: strip.Name, Field: field.Name, Name: "paired"}}
			attempt := r.checker.SubmitWrite(&promise.Request{Tile: tile, Writes: []*promise.Write{readings[side]}}, nil)
			r.cluster.RunUntil(progressTimeout, func() bool { return attempt.Outcome != promise.OutcomePending })
			if attempt.Outcome != promise.OutcomeAcknowledged || r.cluster.Now()-startTime > pairInterval/3 {
				return
			}
		}
	}
	r.waitFor(pairInterval, "pairs: expected one pair of two new readings", func() string {
		if getEpochs() != epochs {
			return ""
		}
		return r.checker.FindMissingPair(overlap, strip, field, readings, r.cluster.Now()-startTime)
	})
}
