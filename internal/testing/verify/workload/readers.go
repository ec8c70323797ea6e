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
	overlapReadShare = 0.65
	// crossCheckShare of the agreed reads are compared with the other side at once.
	crossCheckShare = 0.3
	// The shares of the reads that present a session and that allow a stale answer. Some do both.
	sessionShare = 0.25
	staleShare   = 0.15
)

func (w *Workload) readTarget(ctx context.Context, random *rand.Rand, target *target) {
	if route := w.chooseRoute(random, target); len(target.overlaps) > 0 && random.Float64() < overlapReadShare {
		w.readOverlap(ctx, random, route, target, Choose(random, target.overlaps))
	} else {
		route.readTile(ctx, random, w.createTileRead(random, target))
	}
}

// chooseConsistency returns the session and allow_stale of a read.
func (t *target) chooseConsistency(random *rand.Rand) (session string, allowStale bool) {
	if random.Float64() < sessionShare {
		session = t.state.chooseSession(random)
	}
	return session, random.Float64() < staleShare
}

// readOverlap reads overlap at target. It sometimes asks for the agreed version again, or reads the other
// tile's own state, which must include that version.
func (w *Workload) readOverlap(ctx context.Context, random *rand.Rand, route route, target *target, overlap *model.Overlap) *history.Failure {
	request := &sheafv1.ReadOverlapRequest{Tile: target.Name, Overlap: overlap.Name, TimeoutMs: w.OverlapTimeoutMs.Load()}
	request.Session, request.AllowStale = target.chooseConsistency(random)
	response, failure := route.readOverlap(ctx, random, request)
	if response.GetVersion() == 0 || random.Float64() >= crossCheckShare {
		return failure
	}
	other := w.targets[overlap.FindNeighbour(target.Tile)]
	switch choice := random.IntN(5); choice {
	case 0, 1:
		w.readLocally(ctx, random, other, overlap.Strips)
	case 2:
		other = target
		fallthrough
	default:
		w.chooseLiveRoute(random, other).readOverlap(ctx, random,
			&sheafv1.ReadOverlapRequest{Tile: other.Name, Overlap: overlap.Name, AtVersion: response.GetVersion()})
	}
	return nil
}

func (w *Workload) readLocally(ctx context.Context, random *rand.Rand, target *target, strips []*model.Strip) {
	w.chooseLiveRoute(random, target).readTile(ctx, random, &sheafv1.ReadTileRequest{Tile: target.Name, Local: true, Strips: nameStrips(strips)})
}

func (w *Workload) createTileRead(random *rand.Rand, target *target) *sheafv1.ReadTileRequest {
	request := &sheafv1.ReadTileRequest{Tile: target.Name, Local: random.IntN(2) == 0}
	request.Session, request.AllowStale = target.chooseConsistency(random)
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
		request := &sheafv1.ReadTileRequest{Tile: target.Name, Local: random.IntN(2) == 0, Keys: selectKey(write)}
		request.Session, request.AllowStale = target.chooseConsistency(random)
		w.chooseLiveRoute(random, target).readTile(ctx, random, request)
		return
	}
	overlap := Choose(random, carriers)
	other := w.targets[overlap.FindNeighbour(target.Tile)]
	w.readOverlap(ctx, random, w.chooseLiveRoute(random, other), other, overlap)
}

func nameStrips(strips []*model.Strip) []string {
	names := make([]string, len(strips))
	for index, strip := range strips {
		names[index] = strip.Name
	}
	return names
}
