package workload

import (
	"context"
	"math/rand/v2"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const strayCallsPerSecond = 100

// CallNodes reads and writes tiles through nodes that the topology lacks, until ctx ends. Every rule applies to their answers.
func (w *Workload) CallNodes(ctx context.Context, nodes []model.Node, tiles []string) {
	var clients []*nodeClient
	for index := range nodes {
		clients = append(clients, w.findClient(&nodes[index]))
	}
	startAtRate(ctx, w.newRandom(), strayCallsPerSecond, func(random *rand.Rand) {
		// The other clients do not follow the owners that these responses name.
		target, stray := w.targets[w.model.Tiles[Choose(random, tiles)]], route{nodeClient: Choose(random, clients), tile: &tileState{}}
		if random.IntN(2) == 0 {
			stray.readOverlap(ctx, random, &sheafv1.ReadOverlapRequest{Tile: target.Name, Overlap: Choose(random, target.overlaps).Name})
			return
		}
		key := w.chooseKey(random, target)
		stray.write(ctx, random, &sheafv1.WriteRequest{Tile: target.Name, Writes: []*sheafv1.Write{{
			Strip: key.GetStrip(), Field: key.GetField(), Key: key.GetKey(), Value: w.createValue(random, w.model.Fields[key.GetField()], false),
		}}})
	})
}
