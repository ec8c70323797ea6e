package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// WaitUntilConverged reads every key at every tile, locally, until one pass finds all tiles equal or ctx ends.
// Local reads ask no neighbour, so only gossip can have made them equal. The checker judges the last pass.
func (w *Workload) WaitUntilConverged(ctx context.Context) {
	random := w.newRandom()
	for {
		converged := true
		for _, strip := range w.strips {
			converged = w.compareTiles(ctx, random, strip) && converged
		}
		if converged || !Sleep(ctx, surveyInterval) {
			return
		}
	}
}

// compareTiles reports whether every tile of strip answers with the same versions.
func (w *Workload) compareTiles(ctx context.Context, random *rand.Rand, strip *model.Strip) bool {
	var first []string
	equal := true
	for index, tile := range strip.Tiles {
		cells, failure := w.chooseForwardingRoute(random, w.targets[tile]).readTile(ctx, random,
			&sheafv1.ReadTileRequest{Tile: tile.Name, Local: true, Keys: w.keys[strip.Name]})
		var versions []string
		for _, version := range listVersions(cells) {
			versions = append(versions, fmt.Sprint(version.GetTimestamp(), version.GetOrigin()))
		}
		if slices.Sort(versions); index == 0 {
			first = versions
		}
		equal = equal && failure == nil && slices.Equal(first, versions)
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
