package disagreement

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxNamedCount bounds the overlaps, and the tiles, that one node names for a field, and so the number of its time series.
const maxNamedCount = 10

// NamedValue is a measurement of an overlap's strip, or of a tile.
type NamedValue struct {
	Name, Strip string
	Value       float64
}

// FieldSummary is what one node knows of a field over DefaultWindow, without asking another. Each overlap counts at its first tile.
type FieldSummary struct {
	Field  *topology.Field
	Energy float64
	// OverlapCount counts the borders that have a pair, and DisagreeingCount those whose rms exceeds the tolerance.
	OverlapCount, DisagreeingCount int
	// WorstOverlaps holds the largest of the latter, with their rms.
	WorstOverlaps []NamedValue
	// BiasedTiles holds the largest results of sheaf.FitLocalBias that exceed the tolerance.
	BiasedTiles []NamedValue
}

// SummarizeNode returns one entry for each field whose readings are paired.
func (c *Collector) SummarizeNode(ctx context.Context) ([]FieldSummary, error) {
	local := c.getTopology()
	fields, err := selectFields(local, "")
	if len(fields) == 0 {
		return nil, err
	}
	summaries := make([]FieldSummary, len(fields))
	for index, field := range fields {
		summaries[index].Field = field
	}
	err = c.visitTiles(ctx, local, DefaultWindow, func(tiles []node.TilePairs) error {
		for index := range summaries {
			summaries[index].addTiles(tiles)
		}
		return nil
	})
	return summaries, err
}

func (s *FieldSummary) addTiles(tiles []node.TilePairs) {
	for _, tile := range tiles {
		var measurements []sheaf.Measurement
		for _, summary := range tile.Summaries {
			if summary.Field.ID != s.Field.ID {
				continue
			}
			measured := sheaf.Measurement{
				Edge: sheaf.Edge{Tail: -1, Head: int(summary.Overlap.NeighbourID)}, IsReversed: summary.IsReversed,
				Count: summary.Count, Mean: summary.Mean, Variance: summary.Variance, Drift: summary.Drift, Strip: summary.Strip.Name,
			}
			if summary.Overlap.IsCoordinator {
				s.addBorder(NamedValue{summary.Overlap.Name, summary.Strip.Name, computeRMS(summary.Count, summary.Mean, summary.Variance)})
			} else {
				measured.IsReversed, measured.Mean = [2]bool{summary.IsReversed[1], summary.IsReversed[0]}, -summary.Mean
			}
			measurements = append(measurements, measured)
		}
		if bias, isExplained := sheaf.FitLocalBias(measurements, float64(s.Field.Modulus)); isExplained && math.Abs(bias) > s.Field.Tolerance {
			s.BiasedTiles = append(s.BiasedTiles, NamedValue{Name: tile.Tile.Name, Value: bias})
		}
	}
	s.WorstOverlaps, s.BiasedTiles = selectLargest(s.WorstOverlaps), selectLargest(s.BiasedTiles)
}

func (s *FieldSummary) addBorder(rms NamedValue) {
	s.OverlapCount++
	s.Energy = addEnergy(s.Energy, rms.Value, s.Field)
	if rms.Value > s.Field.Tolerance {
		s.DisagreeingCount++
		s.WorstOverlaps = append(s.WorstOverlaps, rms)
	}
}

func selectLargest(values []NamedValue) []NamedValue {
	slices.SortStableFunc(values, func(a, b NamedValue) int { return cmp.Compare(math.Abs(b.Value), math.Abs(a.Value)) })
	return values[:min(len(values), maxNamedCount)]
}
