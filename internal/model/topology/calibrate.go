package topology

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// Adjustment is one offset that calibration moved.
type Adjustment struct {
	Overlap, Strip, Field, Tile string
	OldOffset, NewOffset        int64
}

// Calibrate moves offsets in file, as little as it can in the least-squares sense, so that every loop
// closes. It keeps every scale and every fixed map. It changes an overlap with one fixed map only if
// a loop has no overlap without one. After an error, file may be partly calibrated.
func Calibrate(file *File) ([]Adjustment, error) {
	v := newValidator(file)
	var adjustments []Adjustment
	v.checkStrips(func(open *fieldSheaf) {
		// No offset closes a loop that reverses sign.
		open.obstructions = slices.DeleteFunc(open.obstructions, func(o sheaf.Obstruction) bool { return !o.Holonomy.Reversed })
		if len(open.obstructions) > 0 {
			v.reportOpenLoops(open)
		} else {
			adjustments = append(adjustments, v.closeLoops(open)...)
		}
	})
	if err := v.problems.asError(); err != nil {
		return nil, err
	}
	if _, err := Compile(file); err != nil {
		return nil, fmt.Errorf("the calibrated topology is not valid: %w", err)
	}
	return adjustments, nil
}

func (v *validator) closeLoops(open *fieldSheaf) []Adjustment {
	graph, field := open.graph, open.field
	// tiers[k] lists the edges with k maps that may move.
	tiers := make([][]int, 3)
	for index, listing := range graph.Listings {
		movableCount := 2
		for _, spec := range v.getStripSpec(listing).Maps[field.Name] {
			if spec.Fixed {
				movableCount--
			}
		}
		tiers[movableCount] = append(tiers[movableCount], index)
	}
	if !v.checkFixedLoops(open, tiers[0]) {
		return nil
	}

	frames := graph.CalibrateFrames(open.restrictions, open.toRoots, tiers, field.Modulus)
	var adjustments []Adjustment
	for index, edge := range graph.Edges {
		strip := v.getStripSpec(graph.Listings[index])
		pair := make([]MapSpec, 2)
		copy(pair, strip.Maps[field.Name])
		side, movedVertex := 1, edge.Head
		if pair[1].Fixed {
			side, movedVertex = 0, edge.Tail
		}
		expected := frames[movedVertex].
			Then(frames[edge.GetOpposite(movedVertex)].Invert(field.Modulus), field.Modulus).
			Then(open.restrictions[index][1-side], field.Modulus)
		change := sheaf.ReduceSigned(expected.Offset-pair[side].Offset, field.Modulus)
		if change == 0 {
			continue
		}
		overlap := &v.File.Overlaps[graph.Listings[index].Overlap]
		adjustments = append(adjustments, Adjustment{
			Overlap: overlap.Name, Strip: strip.Name, Field: field.Name, Tile: overlap.Tiles[side],
			OldOffset: pair[side].Offset, NewOffset: pair[side].Offset + change,
		})
		pair[side].Offset += change
		if strip.Maps == nil {
			strip.Maps = map[string][]MapSpec{}
		}
		strip.Maps[field.Name] = pair
	}
	return adjustments
}

// checkFixedLoops reports the loops that do not close among the edges whose maps are both fixed.
func (v *validator) checkFixedLoops(open *fieldSheaf, fixedEdges []int) (allClose bool) {
	fixed := &fieldSheaf{graph: &stripGraph{Name: open.graph.Name, Tiles: open.graph.Tiles}, field: open.field}
	var edges []sheaf.Edge
	for _, index := range fixedEdges {
		edges = append(edges, open.graph.Edges[index])
		fixed.graph.Listings = append(fixed.graph.Listings, open.graph.Listings[index])
		fixed.restrictions = append(fixed.restrictions, open.restrictions[index])
	}
	fixed.graph.Graph = sheaf.NewGraph(open.graph.VertexCount, edges)
	fixed.forest = fixed.graph.BuildForest(0)
	problemCount := len(v.problems)
	v.checkLoops(fixed, v.reportOpenLoops)
	for index := problemCount; index < len(v.problems); index++ {
		v.problems[index].Message += ", and every map on it is fixed"
	}
	return len(v.problems) == problemCount
}
