package disagreement

import (
	"cmp"
	"math"
	"slices"
	"strings"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// integerResolution is the rounding error of an offset.
	integerResolution = 0.5
	// numberResolution, in residual units, is above the rounding error of the fit.
	numberResolution = 1e-6
)

// border is one strip of an overlap.
type border struct{ overlap, strip string }

// fieldBorders holds the best report of each border of one field. Its slices are parallel.
type fieldBorders struct {
	indexes      map[border]int
	borders      []border
	measurements []sheaf.Measurement
	skewsMicros  []uint64
}

// borderTable merges the reports of the tiles.
type borderTable struct {
	fields map[string]*fieldBorders
	// vertices numbers the tiles that the reports name. tiles and isReported are indexed by those numbers.
	vertices          map[string]int
	tiles             []string
	isReported        []bool
	reportedTileCount int
}

func newBorderTable(fields []*topology.Field) *borderTable {
	table := &borderTable{fields: map[string]*fieldBorders{}, vertices: map[string]int{}}
	for _, field := range fields {
		table.fields[field.Name] = &fieldBorders{indexes: map[border]int{}}
	}
	return table
}

func (t *borderTable) getVertex(tile string) int {
	vertex, exists := t.vertices[tile]
	if !exists {
		vertex = len(t.tiles)
		t.vertices[tile], t.tiles, t.isReported = vertex, append(t.tiles, tile), append(t.isReported, false)
	}
	return vertex
}

// addResponse returns the number of borders that are new.
func (t *borderTable) addResponse(response *sheafv1.CollectPairsResponse) (addedCount int) {
	for _, tile := range response.Tiles {
		vertex := t.getVertex(tile.Tile)
		if !t.isReported[vertex] {
			t.isReported[vertex] = true
			t.reportedTileCount++
		}
		for _, summary := range tile.Summaries {
			if t.addSummary(vertex, summary) {
				addedCount++
			}
		}
	}
	return addedCount
}

func (t *borderTable) addSummary(vertex int, summary *sheafv1.PairSummary) (isNew bool) {
	field, name := t.fields[summary.Field], border{summary.Overlap, summary.Strip}
	if field == nil {
		return false
	}
	index, exists := field.indexes[name]
	if !exists {
		index = len(field.borders)
		field.indexes[name], field.borders = index, append(field.borders, name)
		field.measurements, field.skewsMicros = append(field.measurements, sheaf.Measurement{}), append(field.skewsMicros, 0)
	}
	measured := &field.measurements[index]
	isPreferred := summary.IsFirst
	// A new owner has as many pairs of static readings as its neighbour, but cannot rule out motion.
	if (summary.Drift == 0) != (measured.Drift == 0) {
		isPreferred = summary.Drift == 0
	}
	if summary.Count > measured.Count || summary.Count == measured.Count && isPreferred {
		*measured = sheaf.Measurement{Edge: sheaf.Edge{Tail: vertex, Head: t.getVertex(summary.Neighbour)},
			IsReversed: [2]bool{summary.IsFirstReversed, summary.IsSecondReversed},
			Count:      summary.Count, Mean: summary.Mean, Variance: summary.Variance, Drift: summary.Drift, Strip: summary.Strip}
		if !summary.IsFirst {
			measured.Tail, measured.Head = measured.Head, measured.Tail
		}
		field.skewsMicros[index] = summary.SkewUs
	}
	return !exists
}

// computeRMS returns the root mean square of count values.
func computeRMS(count uint64, mean, variance float64) float64 {
	return math.Sqrt(mean*mean + variance*float64(count-1)/float64(count))
}

// addEnergy adds the square of value in the residual units of field. It saturates, because JSON has no number for infinity.
func addEnergy(energy, value float64, field *topology.Field) float64 {
	residual := value / field.ResidualUnit
	return min(energy+residual*residual, math.MaxFloat64)
}

// explainField fits the biases of field, and lists up to limit entries of each kind.
func (t *borderTable) explainField(field *topology.Field, limit int) *sheafv1.FieldDisagreements {
	borders := t.fields[field.Name]
	options := sheaf.BiasOptions{Resolution: numberResolution * field.ResidualUnit, Tolerance: field.Tolerance, Modulus: float64(field.Modulus)}
	if field.Type == cell.KindInteger {
		options.Resolution = integerResolution
	}
	fit := sheaf.FitBiases(len(t.tiles), borders.measurements, options)
	result := &sheafv1.FieldDisagreements{
		Field: field.Name, Tolerance: field.Tolerance, OverlapCount: uint32(len(borders.borders)),
		GaugeCount: uint32(fit.H0Dimension), LoopCount: uint32(fit.H1Dimension),
	}
	if fit.IsNoiseKnown {
		result.Noise = &fit.Noise
	}
	var byRMS, byRemainder []rankedBorder
	for index, measured := range borders.measurements {
		rms, edge := computeRMS(measured.Count, measured.Mean, measured.Variance), fit.Edges[index]
		result.PairCount += measured.Count
		result.Energy = addEnergy(result.Energy, rms, field)
		result.UnexplainedEnergy = addEnergy(result.UnexplainedEnergy, edge.Unexplained, field)
		if rms > field.Tolerance {
			result.DisagreeingOverlapCount++
		}
		byRMS = append(byRMS, rankedBorder{index, rms})
		if edge.Remainder != 0 {
			byRemainder = append(byRemainder, rankedBorder{index, math.Abs(edge.Remainder)})
		}
	}
	result.UnexplainedOverlapCount = uint32(len(byRemainder))
	result.Overlaps, result.UnexplainedOverlaps = t.listBorders(borders, fit, byRMS, limit), t.listBorders(borders, fit, byRemainder, limit)
	t.listTiles(result, fit, limit)
	return result
}

type rankedBorder struct {
	index int
	size  float64
}

func (t *borderTable) listBorders(field *fieldBorders, fit *sheaf.BiasFit, ranked []rankedBorder, limit int) []*sheafv1.OverlapDisagreement {
	slices.SortFunc(ranked, func(a, b rankedBorder) int {
		if a.size != b.size {
			return cmp.Compare(b.size, a.size)
		}
		first, second := field.borders[a.index], field.borders[b.index]
		return cmp.Or(strings.Compare(first.overlap, second.overlap), strings.Compare(first.strip, second.strip))
	})
	messages := make([]*sheafv1.OverlapDisagreement, min(len(ranked), limit))
	for rank := range messages {
		index := ranked[rank].index
		name, measured := field.borders[index], field.measurements[index]
		messages[rank] = &sheafv1.OverlapDisagreement{
			Overlap: name.overlap, Strip: name.strip, Tiles: []string{t.tiles[measured.Tail], t.tiles[measured.Head]},
			PairCount: measured.Count, Mean: measured.Mean, Rms: computeRMS(measured.Count, measured.Mean, measured.Variance),
			SkewMs:      float64(field.skewsMicros[index]) / 1000,
			Unexplained: fit.Edges[index].Unexplained, Remainder: fit.Edges[index].Remainder,
		}
	}
	return messages
}

// rankVerdict orders the biased tiles before the undecided and the unbiased ones.
func rankVerdict(verdict sheafv1.BiasVerdict) int {
	switch verdict {
	case sheafv1.BiasVerdict_BIAS_VERDICT_BIASED:
		return 0
	case sheafv1.BiasVerdict_BIAS_VERDICT_UNBIASED:
		return 2
	default:
		return 1
	}
}

func (t *borderTable) listTiles(result *sheafv1.FieldDisagreements, fit *sheaf.BiasFit, limit int) {
	for vertex, fitted := range fit.Vertices {
		switch fitted.Verdict {
		case sheaf.VerdictUnmeasured:
			continue
		case sheaf.VerdictUnbiased:
		case sheaf.VerdictBiased:
			result.BiasedTileCount++
		default:
			result.UndecidedTileCount++
		}
		// The two enumerations have the same numbers. Adding 0 turns -0 into 0.
		result.Tiles = append(result.Tiles, &sheafv1.TileBias{Tile: t.tiles[vertex], Verdict: sheafv1.BiasVerdict(fitted.Verdict),
			Bias: fitted.Bias + 0, StandardError: fitted.StandardError, UnconstrainedBias: fitted.Unconstrained + 0})
	}
	slices.SortFunc(result.Tiles, func(a, b *sheafv1.TileBias) int {
		return cmp.Or(rankVerdict(a.Verdict)-rankVerdict(b.Verdict), cmp.Compare(math.Abs(b.Bias), math.Abs(a.Bias)), strings.Compare(a.Tile, b.Tile))
	})
	result.TileCount = uint32(len(result.Tiles))
	result.Tiles = result.Tiles[:min(len(result.Tiles), limit)]
}
