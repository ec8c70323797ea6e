package mixing

import (
	"context"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const (
	// roundDuration is the latency of every datagram while rounds are counted. Nothing else takes time.
	roundDuration = time.Millisecond
	// commitRoundCount is the round trip to a backup, which precedes the first hop and each tile's showing of the write.
	commitRoundCount = 2
	// diffusionTolerance is the relative distance from the mean within which diffusion has converged.
	diffusionTolerance = 0.01
)

// Rounds is the number of synchronous rounds in which a write at tile 0 spreads over one line.
type Rounds struct {
	Shape     generate.Shape
	TileCount int
	// SpectralGap is λ₂ of the overlaps, and ShortcutGap that of the overlaps with the shortcuts.
	SpectralGap, ShortcutGap float64
	// Diffusion and ShortcutDiffusion are linear averaging on those two graphs.
	Diffusion, ShortcutDiffusion int
	// NeighbourJoins and Broadcast are the nodes in the simulator, without and with shortcuts.
	NeighbourJoins, Broadcast int
}

// MeasureRounds compares the four ways to spread a write.
func MeasureRounds(ctx context.Context, layout Layout) (Rounds, error) {
	l, err := newLine(layout)
	if err != nil {
		return Rounds{}, err
	}
	allEdges := slices.Concat(l.overlaps, l.shortcuts)
	rounds := Rounds{
		Shape: layout.Shape, TileCount: layout.TileCount,
		SpectralGap: sheaf.NewLaplacian(layout.TileCount, l.overlaps).ComputeSpectralGap(),
		ShortcutGap: sheaf.NewLaplacian(layout.TileCount, allEdges).ComputeSpectralGap(),
		Diffusion:   countDiffusionRounds(ctx, layout.TileCount, l.overlaps), ShortcutDiffusion: countDiffusionRounds(ctx, layout.TileCount, allEdges),
	}
	if rounds.NeighbourJoins, err = countJoinRounds(ctx, l, layout, true); err == nil {
		rounds.Broadcast, err = countJoinRounds(ctx, l, layout, false)
	}
	return rounds, err
}

// countDiffusionRounds iterates x -= Lx/(maxDegree+1), from 1 at vertex 0 and 0 elsewhere, until every
// value is within diffusionTolerance of the mean or ctx ends. Maps that close around every loop only
// change each tile's coordinates, so they do not alter the count.
func countDiffusionRounds(ctx context.Context, vertexCount int, edges []sheaf.Edge) (roundCount int) {
	degrees := make([]int, vertexCount)
	for _, edge := range edges {
		degrees[edge.Tail]++
		degrees[edge.Head]++
	}
	step, mean := 1/float64(slices.Max(degrees)+1), 1/float64(vertexCount)
	isFar := func(value float64) bool {
		return value < mean*(1-diffusionTolerance) || value > mean*(1+diffusionTolerance)
	}
	values, previous := make([]float64, vertexCount), make([]float64, vertexCount)
	for values[0] = 1; slices.ContainsFunc(values, isFar) && ctx.Err() == nil; roundCount++ {
		copy(previous, values)
		for _, edge := range edges {
			flow := step * (previous[edge.Tail] - previous[edge.Head])
			values[edge.Tail] -= flow
			values[edge.Head] += flow
		}
	}
	return roundCount
}

func countJoinRounds(ctx context.Context, l *line, layout Layout, disablesShortcuts bool) (int, error) {
	network := sim.Conditions{Latency: sim.Latency{Min: roundDuration}}
	c, err := startSimulatedCluster(ctx, l, sim.Options{Seed: layout.Seed, Network: network}, disablesShortcuts)
	if err != nil {
		return 0, err
	}
	r := newRun(c, l, Options{Layout: layout, WritesPerSecond: 1})
	r.origins = []int{0}
	if err := r.watchTiles(); err != nil {
		return 0, err
	}
	if err := r.timeWrites(1); err != nil {
		return 0, err
	}
	return int(r.result.Latencies[0]/roundDuration) - commitRoundCount, nil
}
