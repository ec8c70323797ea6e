package workload

import (
	"context"
	"math/rand/v2"
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const (
	// readsPerSecondPerReader leaves each reader several milliseconds for a call.
	readsPerSecondPerReader = 100
	overlapReadShare        = 0.65
	// crossCheckShare of the agreed reads are compared with the other side at once.
	crossCheckShare = 0.3
)

func (w *Workload) runReader(ctx context.Context, random *rand.Rand, target *target, readsPerSecond float64) {
	repeatAtRate(ctx, random, readsPerSecond, func() int {
		var failure *history.Failure
		if len(target.overlaps) > 0 && random.Float64() < overlapReadShare {
			failure = w.readOverlap(ctx, random, target, Choose(random, target.overlaps))
		} else {
			_, failure = target.client.readTile(ctx, random, w.createTileRead(random, target))
		}
		if failure != nil {
			return 0
		}
		return 1
	})
}

// readOverlap reads overlap at target. It sometimes asks for the agreed version again, or reads the other
// tile's own state, which must include that version.
func (w *Workload) readOverlap(ctx context.Context, random *rand.Rand, target *target, overlap *model.Overlap) *history.Failure {
	response, failure := target.client.readOverlap(ctx, random, &sheafv1.ReadOverlapRequest{Tile: target.Name, Overlap: overlap.Name})
	if response.GetVersion() == 0 || random.Float64() >= crossCheckShare {
		return failure
	}
	other := w.targets[overlap.FindNeighbour(target.Tile)]
	switch choice := random.IntN(5); choice {
	case 0, 1:
		other.client.readTile(ctx, random, &sheafv1.ReadTileRequest{Tile: other.Name, Local: true, Strips: nameStrips(overlap.Strips)})
	case 2:
		other = target
		fallthrough
	default:
		other.client.readOverlap(ctx, random, &sheafv1.ReadOverlapRequest{Tile: other.Name, Overlap: overlap.Name, AtVersion: response.GetVersion()})
	}
	return nil
}

func (w *Workload) createTileRead(random *rand.Rand, target *target) *sheafv1.ReadTileRequest {
	request := &sheafv1.ReadTileRequest{Tile: target.Name, Local: random.IntN(2) == 0}
	switch choice := random.IntN(8); {
	case choice < 3 && len(target.overlaps) > 0:
		request.Strips = nameStrips(Choose(random, target.overlaps).Strips)
	case choice < 5:
		request.Strips = []string{Choose(random, target.strips).Name}
	case choice < 7:
		// The second key is never written.
		request.Keys = []*sheafv1.CellKey{w.chooseKey(random, target), w.chooseKey(random, target)}
		request.Keys[1].Key += "-absent"
	case len(target.strips) < len(target.Strips):
		request.Strips = nameStrips(target.strips)
	}
	return request
}

// readAfterWrite reads a key directly after its acknowledgement, at its tile or at a neighbour.
func (w *Workload) readAfterWrite(ctx context.Context, random *rand.Rand, target *target, write *sheafv1.Write) {
	strip := w.model.Strips[write.GetStrip()]
	carriers := slices.DeleteFunc(slices.Clone(target.overlaps), func(o *model.Overlap) bool { return !slices.Contains(o.Strips, strip) })
	if len(carriers) == 0 || random.IntN(4) == 0 {
		target.client.readTile(ctx, random, &sheafv1.ReadTileRequest{Tile: target.Name, Local: random.IntN(2) == 0, Keys: selectKey(write)})
		return
	}
	overlap := Choose(random, carriers)
	w.readOverlap(ctx, random, w.targets[overlap.FindNeighbour(target.Tile)], overlap)
}

func nameStrips(strips []*model.Strip) []string {
	names := make([]string, len(strips))
	for index, strip := range strips {
		names[index] = strip.Name
	}
	return names
}
