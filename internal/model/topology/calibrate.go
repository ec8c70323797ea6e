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
	return calibrate(file, func(Border, string) bool { return false })
}

// measurementTest reports whether readings have confirmed the maps of field on border.
type measurementTest func(border Border, field string) bool

// calibrate is Calibrate, and trusts the measured overlaps more than the others with as many fixed maps.
func calibrate(file *File, isMeasured measurementTest) ([]Adjustment, error) {
	v := newValidator(file)
	var adjustments []Adjustment
	v.checkStrips(func(open *fieldSheaf) {
		// No offset closes a loop that reverses sign.
		open.obstructions = slices.DeleteFunc(open.obstructions, func(o sheaf.Obstruction) bool { return !o.Holonomy.Reversed })
		if len(open.obstructions) > 0 {
			v.reportOpenLoops(open)
		} else {
			adjustments = append(adjustments, v.closeLoops(open, isMeasured)...)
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

func (v *validator) closeLoops(open *fieldSheaf, isMeasured measurementTest) []Adjustment {
	graph, field := open.graph, open.field
	// tiers[2k] lists the edges with k maps that may move. Those without a measurement are in tiers[2k+1], unless k is 0.
	tiers := make([][]int, 6)
	for index, listing := range graph.Listings {
		movableCount := 2
		for _, spec := range v.getStripSpec(listing).Maps[field.Name] {
			if spec.Fixed {
				movableCount--
			}
		}
		tier := 2 * movableCount
		if tier > 0 && !isMeasured(Border{v.File.Overlaps[listing.Overlap].Name, v.getStripSpec(listing).Name}, field.Name) {
			tier++
		}
		tiers[tier] = append(tiers[tier], index)
	}
	if !v.checkFixedLoops(open, tiers[0]) {
		return nil
	}

	tiers = slices.DeleteFunc(tiers, func(tier []int) bool { return len(tier) == 0 })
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
		if change := sheaf.ReduceSigned(expected.Offset-pair[side].Offset, field.Modulus); change != 0 {
			adjustments = append(adjustments, moveOffset(&v.File.Overlaps[graph.Listings[index].Overlap], strip, field, side, change))
		}
	}
	return adjustments
}

// moveOffset adds change to the offset of one side of a strip of overlap.
func moveOffset(overlap *OverlapSpec, strip *StripSpec, field *Field, side int, change int64) Adjustment {
	pair := make([]MapSpec, 2)
	copy(pair, strip.Maps[field.Name])
	pair[side].Offset += change
	if strip.Maps == nil {
		strip.Maps = map[string][]MapSpec{}
	}
	strip.Maps[field.Name] = pair
	return Adjustment{
		Overlap: overlap.Name, Strip: strip.Name, Field: field.Name, Tile: overlap.Tiles[side],
		OldOffset: pair[side].Offset - change, NewOffset: pair[side].Offset,
	}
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
	problemCount := v.problems.count
	v.checkLoops(fixed, v.reportOpenLoops)
	for index := problemCount; index < len(v.problems.listed); index++ {
		v.problems.listed[index].Message += ", and every map on it is fixed"
	}
	return v.problems.count == problemCount
}
