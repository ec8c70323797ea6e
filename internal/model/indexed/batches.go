package indexed

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/blocks"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// batchBlockCount blocks are decoded at once, which takes a few megabytes.
const batchBlockCount = 64

func visitBatches(list blocks.List, visit func([]topology.OverlapSpec) error) error {
	for batch := range slices.Chunk(list, batchBlockCount) {
		overlaps, _, err := readSpecs[topology.OverlapSpec](batch, nil)
		if err == nil {
			err = visit(overlaps)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VisitOverlaps is a topology.OverlapVisitor.
func (t *Topology) VisitOverlaps(visit func([]topology.OverlapSpec) error) error {
	return visitBatches(t.overlaps, visit)
}

// VisitDifferentOverlaps passes visit, some at a time, at least those of t's overlaps that other lacks or defines otherwise.
// counterparts holds at least the overlaps of other with their names.
func (t *Topology) VisitDifferentOverlaps(other *Topology, visit func(overlaps, counterparts []topology.OverlapSpec)) error {
	return visitBatches(subtractBlocks(t.overlaps, other.overlaps), func(overlaps []topology.OverlapSpec) error {
		var keys blocks.KeySet
		for _, overlap := range overlaps {
			keys.Add(makeOverlapKey(topology.NewOverlapID(overlap.Name)))
		}
		counterparts, _, err := readSpecs[topology.OverlapSpec](other.overlaps, &keys)
		if err == nil {
			visit(overlaps, counterparts)
		}
		return err
	})
}

// subtractBlocks returns the blocks of list that other lacks.
func subtractBlocks(list, other blocks.List) blocks.List {
	isShared := make(map[uint64]bool, len(other))
	for _, block := range other {
		isShared[block.Hash] = true
	}
	return slices.DeleteFunc(slices.Clone(list), func(block blocks.Block) bool { return isShared[block.Hash] })
}
