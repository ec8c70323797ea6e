package topology

import "testing"

// The finalization may wait for the machines of a lost tile, so their removal must not wait for it.
func TestLostDecidingTileIsRemovedAtVersion6(t *testing.T) {
	compileWithOverlapCount := func(count int) *Topology {
		file := parseExample(t)
		file.Fields[len(file.Fields)-1].Exclusive, file.Overlaps = new(true), file.Overlaps[:count]
		return mustCompile(t, file)
	}
	previous, next := compileWithOverlapCount(2), compileWithOverlapCount(1)
	for _, removesLostTiles := range []bool{false, true} {
		if refusals := ListVersionRefusals(previous, next, 6, removesLostTiles); (len(refusals) == 0) != removesLostTiles {
			t.Errorf("removesLostTiles is %t, and the refusals are %q", removesLostTiles, refusals)
		}
	}
}
