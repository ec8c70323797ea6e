package topology

import (
	"fmt"
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// Border is one strip of an overlap.
type Border struct{ Overlap, Strip string }

// Correction is what the readings of one field have shown.
type Correction struct {
	Field string
	// Biases holds, by tile, how much too high it reads in its own coordinates.
	Biases map[string]float64
	// Remainders has each border that was measured, with what Biases leave of its mean difference.
	Remainders map[Border]float64
}

// Correct moves offsets in file so that the readings agree. A bias moves all maps of its tile, which keeps every loop closed.
// A remainder moves the second tile's map. The other side moves in place of a fixed map. If a remainder opens a loop of a wide strip,
// Calibrate closes it, on the overlaps without readings if it can. skipped describes what no offset can correct.
func Correct(file *File, corrections []Correction) (adjustments []Adjustment, skipped []string, _ error) {
	compiled, err := Compile(file)
	if err != nil {
		return nil, nil, err
	}
	remainders := map[string]map[Border]float64{}
	for _, correction := range corrections {
		field := compiled.FieldsByName[correction.Field]
		if field == nil || field.Type != cell.KindInteger {
			skipped = append(skipped, fmt.Sprintf("field %q has no restriction maps, because it is not an integer field", correction.Field))
			continue
		}
		remainders[field.Name] = correction.Remainders
		for _, overlap := range file.Overlaps {
			for index := range overlap.Strips {
				moved, isPossible := correction.correctStrip(&overlap, &overlap.Strips[index], field)
				adjustments = append(adjustments, moved...)
				if !isPossible {
					skipped = append(skipped, fmt.Sprintf("overlap %q, strip %q, field %q: both maps are fixed", overlap.Name, overlap.Strips[index].Name, field.Name))
				}
			}
		}
	}
	closing, err := calibrate(file, func(border Border, field string) bool {
		_, isMeasured := remainders[field][border]
		return isMeasured
	})
	return mergeAdjustments(append(adjustments, closing...)), skipped, err
}

func (c *Correction) correctStrip(overlap *OverlapSpec, strip *StripSpec, field *Field) (adjustments []Adjustment, isPossible bool) {
	pair := make([]MapSpec, 2)
	copy(pair, strip.Maps[field.Name])
	changes := [2]int64{1: -roundOffset(c.Remainders[Border{overlap.Name, strip.Name}])}
	for side, tile := range overlap.Tiles {
		changes[side] -= sheaf.Map{Reversed: pair[side].IsReversed()}.Apply(roundOffset(c.Biases[tile]), 0)
	}
	switch {
	case pair[0].Fixed && pair[1].Fixed:
		return nil, changes[0] == changes[1]
	case pair[0].Fixed:
		changes = [2]int64{0, changes[1] - changes[0]}
	case pair[1].Fixed:
		changes = [2]int64{changes[0] - changes[1], 0}
	}
	for side, change := range changes {
		if change != 0 {
			adjustments = append(adjustments, moveOffset(overlap, strip, field, side, change))
		}
	}
	return adjustments, true
}

// roundOffset returns the nearest integer. One beyond the range of offsets stays beyond it, so that validation reports it.
func roundOffset(value float64) int64 {
	return int64(math.Round(min(max(value, -4*MaxOffset), 4*MaxOffset)))
}

// mergeAdjustments returns one adjustment for each offset that has moved.
func mergeAdjustments(adjustments []Adjustment) (merged []Adjustment) {
	newOffsets := map[Adjustment]int64{}
	getKey := func(moved Adjustment) Adjustment {
		moved.OldOffset, moved.NewOffset = 0, 0
		return moved
	}
	for _, moved := range adjustments {
		newOffsets[getKey(moved)] = moved.NewOffset
	}
	for _, moved := range adjustments {
		if offset, isFirst := newOffsets[getKey(moved)]; isFirst && offset != moved.OldOffset {
			moved.NewOffset = offset
			merged = append(merged, moved)
		}
		delete(newOffsets, getKey(moved))
	}
	return merged
}
