package topology

import (
	"slices"
	"testing"
)

func fixMaps(pair []MapSpec, sides ...int) []MapSpec {
	for _, side := range sides {
		pair[side].Fixed = true
	}
	return pair
}

func TestCalibrateSpreadsTheMisclosure(t *testing.T) {
	for _, test := range []struct {
		name, field string
		pairs       [][]MapSpec
		// expected holds the change of each map's offset.
		expected [][2]int64
	}{
		{"closed", "position", [][]MapSpec{newShift(10), newShift(20), newShift(-30)}, [][2]int64{{}, {}, {}}},
		{"even", "position", [][]MapSpec{newShift(10), newShift(20), newShift(0)}, [][2]int64{{0, 10}, {0, 10}, {0, 10}}},
		{"large offsets", "position", [][]MapSpec{newShift(MaxOffset - 9), newShift(12 - MaxOffset), newShift(0)}, [][2]int64{{0, 1}, {0, 1}, {0, 1}}},
		{"modular", "signal-offset", [][]MapSpec{newShift(30000), newShift(30000), newShift(29970)}, [][2]int64{{0, -10}, {0, -10}, {0, -10}}},
		{"two reversals", "position", [][]MapSpec{newReversal(100), newReversal(136), newShift(-30)}, [][2]int64{{0, 2}, {0, -2}, {0, 2}}},
		{"fixed overlap", "position", [][]MapSpec{fixMaps(newShift(10), 0, 1), newShift(20), newShift(0)}, [][2]int64{{}, {0, 15}, {0, 15}}},
		{"one fixed map", "position", [][]MapSpec{fixMaps(newShift(10), 1), newShift(20), newShift(0)}, [][2]int64{{}, {0, 15}, {0, 15}}},
		{
			"a fixed map on each overlap", "position",
			[][]MapSpec{fixMaps(newShift(10), 1), fixMaps(newShift(20), 0), fixMaps(newShift(0), 0, 1)}, [][2]int64{{-15, 0}, {0, 15}, {}},
		},
	} {
		file := newRing(t, test.field, test.pairs...)
		adjustments, err := Calibrate(file)
		if err != nil {
			t.Fatalf("%s: %v", test.name, err)
		}
		actual := make([][2]int64, len(test.pairs))
		for index, overlap := range file.Overlaps {
			for side, spec := range overlap.Strips[0].Maps[test.field] {
				old := test.pairs[index][side].Offset
				actual[index][side] = spec.Offset - old
				reported := Adjustment{overlap.Name, "ring", test.field, overlap.Tiles[side], old, spec.Offset}
				if slices.Contains(adjustments, reported) != (spec.Offset != old) {
					t.Errorf("%s: adjustments %v do not match %v", test.name, adjustments, reported)
				}
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: changes are %v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestCalibrateMovesFewOffsetsOnALongRing(t *testing.T) {
	pairs := slices.Repeat([][]MapSpec{newShift(0)}, 1000)
	pairs[17] = newShift(3)
	adjustments, err := Calibrate(newRing(t, "position", pairs...))
	if err != nil || len(adjustments) != 3 || slices.ContainsFunc(adjustments, func(a Adjustment) bool { return a.NewOffset != a.OldOffset+1 }) {
		t.Errorf("adjustments are %v and error is %v, expected three of +1", adjustments, err)
	}
}

func TestCalibrateRefusesWhatOffsetsCannotRepair(t *testing.T) {
	_, err := Calibrate(newRing(t, "position", newReversal(100), newShift(0), newShift(0)))
	assertErrorContains(t, err, "reverses sign")
	_, err = Calibrate(newRing(t, "position", fixMaps(newShift(1), 0, 1), fixMaps(newShift(2), 0, 1)))
	assertErrorContains(t, err, "misclosure is 3, and every map on it is fixed")
}
