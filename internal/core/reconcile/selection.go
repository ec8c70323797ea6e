package reconcile

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

const (
	// maxCandidates bounds the cells that one message ranks, and with it the time per message.
	maxCandidates = 4096
	// ageingInterval is the wait that doubles a cell's priority.
	ageingInterval = 100 * time.Millisecond
)

// Quota limits the cells of one message.
type Quota struct {
	Bytes int
	// MinEnergyPerByte leaves out the cells whose bytes would remove more energy on another overlap.
	MinEnergyPerByte float64
	// IgnoresEnergy selects by age alone.
	IgnoresEnergy bool
	// PrefersWideCells selects all cells of wide strips first, if they fit.
	PrefersWideCells bool
	// RanksEnoughCells ranks more than maxCandidates cells if those do not fill Bytes.
	RanksEnoughCells bool
}

// Select appends to cells about quota.Bytes of the set, and marks them as sent. It always takes the
// oldest, so that none starves, and then the largest differences weighted by their age.
func (b *Backlog) Select(cells []*section.Cell, quota Quota, now time.Duration) []*section.Cell {
	if b.byteCount <= quota.Bytes && quota.MinEnergyPerByte == 0 {
		for index := range b.entries {
			cells, b.entries[index].isSent = append(cells, b.entries[index].cell), true
		}
		b.blocks = b.blocks[:0]
		return cells
	}
	remainingBytes, isFirst := quota.Bytes, true
	hasWideCells := quota.PrefersWideCells && b.wide.byteCount <= quota.Bytes
	if hasWideCells {
		cells, remainingBytes = b.selectWideCells(cells, now), remainingBytes-b.wide.byteCount
	}
	for _, c := range b.rankCandidates(quota, now) {
		if e := &b.entries[c.index]; (isFirst || int(e.size) <= remainingBytes) && (!hasWideCells || !isWide(e.cell)) {
			isFirst = false
			// Selection counts as service, so a cell that is rewritten all the time does not stay the oldest.
			cells, remainingBytes, e.markedAt, e.isSent = append(cells, e.cell), remainingBytes-int(e.size), now, true
			b.invalidate(c.index)
		}
	}
	return cells
}

// HasMostlyDeletes reports that at least half of a sample of the set has no value.
func (b *Backlog) HasMostlyDeletes() bool {
	const sampleCount = 256
	surplus := 0
	for index := 0; index < len(b.entries); index += 1 + len(b.entries)/sampleCount {
		if _, valueCount := b.entries[index].cell.MeasureValue(b.entries[index].cell.Register()); valueCount == 0 {
			surplus++
		} else {
			surplus--
		}
	}
	return surplus >= 0
}

type candidate struct {
	index    int
	priority float64
}

// rankCandidates returns the entries that quota admits, in the order in which Select considers them.
func (b *Backlog) rankCandidates(quota Quota, now time.Duration) []candidate {
	blocks := b.summarizeBlocks()
	if len(blocks) == 0 {
		return nil
	}
	oldestIndex := slices.MinFunc(blocks, func(x, y blockSummary) int {
		return cmp.Compare(b.entries[x.oldestIndex].markedAt, b.entries[y.oldestIndex].markedAt)
	}).oldestIndex
	candidates := append(make([]candidate, 0, min(len(b.entries), maxCandidates)), candidate{oldestIndex, math.Inf(1)})
	for index, byteCount := 0, 0; index < len(b.entries) && (len(candidates) < maxCandidates || quota.RanksEnoughCells && byteCount < quota.Bytes); index++ {
		switch e := &b.entries[index]; {
		case blocks[index/blockSize].maxEnergyPerByte < quota.MinEnergyPerByte:
			index += blockSize - 1
		case index != oldestIndex && e.getEnergyPerByte() >= quota.MinEnergyPerByte:
			priority := 1 + float64(now-e.markedAt)/float64(ageingInterval)
			if !quota.IgnoresEnergy {
				priority *= math.Sqrt(e.getExpectedEnergy())
			}
			candidates, byteCount = append(candidates, candidate{index, priority}), byteCount+int(e.size)
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.priority, a.priority) })
	return candidates
}
