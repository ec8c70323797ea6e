package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// WaitUntilConverged reads every key at every tile, locally, until one pass finds all tiles equal or ctx ends.
// Local reads ask no neighbour, so only gossip can have made them equal. The checker judges the last pass.
// If the purge delay is known, it also waits for the purge of every deleted key whose timestamp is not in the future.
func (w *Workload) WaitUntilConverged(ctx context.Context) {
	random := w.newRandom()
	var dueTimestamp uint64
	if w.header.PurgeDelay > 0 {
		dueTimestamp = uint64(time.Now().UnixMicro())
	}
	for {
		converged := true
		for _, strip := range w.strips {
			converged = w.compareTiles(ctx, random, strip, dueTimestamp) && converged
		}
		if converged || !Sleep(ctx, surveyInterval) {
			return
		}
	}
}

// compareTiles reports whether every tile of strip answers with the same versions, and with no key that has only
// deletes at or below dueTimestamp.
func (w *Workload) compareTiles(ctx context.Context, random *rand.Rand, strip *model.Strip, dueTimestamp uint64) bool {
	var first []string
	equal := true
	for index, tile := range strip.Tiles {
		cells, failure := w.chooseForwardingRoute(random, w.targets[tile]).readTile(ctx, random,
			&sheafv1.ReadTileRequest{
				Tile: tile.Name, Local: true, Keys: slices.Concat(w.keys[strip.Name], w.tripKeys[strip.Name], w.listBlockKeys(strip)),
			})
		var versions []string
		for _, version := range listVersions(cells) {
			versions = append(versions, fmt.Sprint(version.GetTimestamp(), version.GetOrigin()))
		}
		if slices.Sort(versions); index == 0 {
			first = versions
		}
		equal = equal && failure == nil && slices.Equal(first, versions) && !slices.ContainsFunc(cells, func(cell *sheafv1.Cell) bool {
			return cell.GetDeleted() && cell.GetVersion().GetTimestamp() <= dueTimestamp && !slices.ContainsFunc(cell.GetConflicts(), func(c *sheafv1.Conflict) bool {
				return !c.GetDeleted() || c.GetVersion().GetTimestamp() > dueTimestamp
			})
		})
	}
	return equal
}

// ReadUntilAgreed reads each overlap on each side until it is agreed. Once ctx has ended, each gets one read.
func (w *Workload) ReadUntilAgreed(ctx context.Context) {
	random := w.newRandom()
	for _, tile := range w.tiles {
		target := w.targets[tile]
		for _, overlap := range target.overlaps {
			for {
				response, _ := w.chooseForwardingRoute(random, target).readOverlap(ctx, random, &sheafv1.ReadOverlapRequest{Tile: tile.Name, Overlap: overlap.Name})
				if response.GetStatus() == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED || !Sleep(ctx, failureDelay) {
					break
				}
			}
		}
	}
}
