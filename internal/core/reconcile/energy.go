package reconcile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

const (
	// lossProbability is the assumed chance that a cell which was sent has not arrived. Without this
	// discount, a scarce budget goes to repeating large differences whose acknowledgements are late.
	lossProbability = 1.0 / 64
	// unknownEnergy marks an entry whose cell has changed since its energy was computed.
	unknownEnergy = -1
	// blockSize is the number of entries that share a blockSummary. A message from a backlog of a million
	// cells then reads 4,000 summaries and a few blocks.
	blockSize = 256
)

// blockSummary caches totals over blockSize consecutive entries, so that draining a backlog does not
// take quadratic time. One running sum is the rejected alternative: energies span 200 orders of
// magnitude, so subtracting a large one would erase the others.
type blockSummary struct {
	isValid                bool
	energy, expectedEnergy float64
	maxEnergyPerByte       float64
	// oldestIndex is the position in Backlog.entries of the block's earliest markedAt.
	oldestIndex int
}

// invalidate must be called for each position in entries whose content changes.
func (b *Backlog) invalidate(index int) {
	if index/blockSize < len(b.blocks) {
		b.blocks[index/blockSize].isValid = false
	}
}

// summarizeBlocks returns a valid summary of each block.
func (b *Backlog) summarizeBlocks() []blockSummary {
	count := (len(b.entries) + blockSize - 1) / blockSize
	b.blocks = append(b.blocks[:min(count, len(b.blocks))], make([]blockSummary, max(count-len(b.blocks), 0))...)
	for blockIndex := range b.blocks {
		block, start := &b.blocks[blockIndex], blockIndex*blockSize
		if block.isValid {
			continue
		}
		*block = blockSummary{isValid: true, oldestIndex: start}
		for index := start; index < min(start+blockSize, len(b.entries)); index++ {
			e := &b.entries[index]
			block.energy += e.getEnergy()
			block.expectedEnergy += e.getExpectedEnergy()
			block.maxEnergyPerByte = max(block.maxEnergyPerByte, e.getEnergyPerByte())
			if e.markedAt < b.entries[block.oldestIndex].markedAt {
				block.oldestIndex = index
			}
		}
	}
	return b.blocks
}

// GetEnergy returns the squared residual that the set causes if none of its cells has arrived.
func (b *Backlog) GetEnergy() (energy float64) {
	for _, block := range b.summarizeBlocks() {
		energy += block.energy
	}
	return energy
}

// GetExpectedEnergy returns the energy that sending the whole set is expected to remove.
func (b *Backlog) GetExpectedEnergy() (energy float64) {
	for _, block := range b.summarizeBlocks() {
		energy += block.expectedEnergy
	}
	return energy
}

// GetEnergyWithout returns the squared residual that remains once the selected cells have arrived.
func (b *Backlog) GetEnergyWithout(selected []*section.Cell) float64 {
	energy := b.GetEnergy()
	for _, c := range selected {
		energy -= b.entries[b.getPosition(c)-1].getEnergy()
	}
	return max(energy, 1)
}

func (e *entry) getEnergy() float64 {
	if e.isLazy {
		return 0
	}
	if e.energy == unknownEnergy {
		e.energy = max(ComputeEnergy(e.cell.Strip.LocalStrip, e.cell.Field, e.baseline, e.cell.Register()), 1)
		if e.broadcastBaseline != "" {
			// The greater of the two candidates ranks the cell.
			e.energy = max(e.energy, ComputeEnergy(e.cell.Strip.LocalStrip, e.cell.Field, e.broadcastBaseline, e.cell.Register()))
		}
	}
	return e.energy
}

func (e *entry) getExpectedEnergy() float64 {
	if e.isSent {
		return lossProbability * e.getEnergy()
	}
	return e.getEnergy()
}

func (e *entry) getEnergyPerByte() float64 { return e.getExpectedEnergy() / float64(e.size) }
