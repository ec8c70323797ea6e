package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// The memory of a tile beyond the encodings of its cells and receipts. The scenarios of memory_count_test.go compare these with the heap.
const (
	cellOverheadBytes    = 150
	stripOverheadBytes   = 640
	overlapOverheadBytes = 2304
	tileOverheadBytes    = 10 << 10
	// A size class of the allocator wastes up to an eighth.
	allocationWasteDivisor = 8
)

// countBytes takes constant time, because the section and the producers keep their sums.
func (c *tileContent) countBytes() uint64 {
	fixedBytes := tileOverheadBytes + stripOverheadBytes*len(c.strips) + overlapOverheadBytes*len(c.section.Overlaps)
	return estimateContentBytes(c.estimateRewriteBytes(), c.section.CellCount) + uint64(c.expiry.CountBytes()+fixedBytes)
}

func estimateContentBytes(encodedBytes uint64, cellCount int) uint64 {
	return encodedBytes + encodedBytes/allocationWasteDivisor + uint64(cellOverheadBytes*cellCount)
}

func (t *ownedTile) countBytes() uint64 {
	if t.sampler == nil {
		return t.tileContent.countBytes()
	}
	return t.tileContent.countBytes() + t.sampler.CountBytes()
}

// Measure implements replication.Measurable.
func (t *ownedTile) Measure() wire.Footprint {
	return wire.Footprint{ContentBytes: t.countBytes(), RewriteBytes: t.estimateRewriteBytes(), RewriteStart: t.logRewriter.startOffset}
}

func (v *replicaView) countBytes() int64 {
	if len(v.unloaded) == 0 {
		return int64(v.tileContent.countBytes())
	}
	return max(int64(v.tileContent.countBytes()), v.host.Logs.GetLog(v.section.ID).GetContentBytes()) + int64(cap(v.unloaded))
}

// CountTransientBytes returns the memory of the reads from replicas, and that which unlogged cells will take in a log and its rewrite.
func (h *Host) CountTransientBytes() (total int64) {
	for _, t := range h.tiles {
		total += 2 * int64(max(t.unloggedBytes, 0))
	}
	for _, v := range h.replicaViews {
		total += v.countBytes()
	}
	return total
}

// EstimateMemory returns about the number of bytes that the owned tiles and the history take.
func (h *Host) EstimateMemory() uint64 {
	total := uint64(h.Store.HistoryBytes)
	for _, t := range h.tiles {
		total += t.countBytes()
	}
	return total
}

// estimateCellMemory counts encodedBytes in the cells, in the log and in its next rewrite.
func estimateCellMemory(encodedBytes, cellCount int) int64 {
	return int64(3*encodedBytes + cellOverheadBytes*cellCount)
}

// chargeWrite assumes new keys.
func (h *Host) chargeWrite(recordBytes, cellCount int) {
	h.Memory.Charge(estimateCellMemory(recordBytes, cellCount))
}

// chargeLearnedCells is chargeWrite for the changes that the tile takes from other tiles.
func (h *Host) chargeLearnedCells(changes []section.Update) {
	h.chargeWrite(countChangedBytes(changes), len(changes))
}

func countChangedBytes(changes []section.Update) (byteCount int) {
	for index := range changes {
		byteCount += len(changes[index].Cell.Key) + len(changes[index].Register)
	}
	return byteCount
}

// checkMemory admits only deletes of existing keys while the owner or its last backup lacks memory, since their purge frees it.
func (t *ownedTile) checkMemory(request *WriteRequest) *Error {
	exhaustedNode := t.FindVoterOutOfMemory()
	if t.host.Memory.IsExhausted() {
		exhaustedNode = t.host.Installed.Local.Self
	} else if exhaustedNode == nil {
		t.frozenBytes = 0
		return nil
	}
	for index := range request.Writes {
		if write := &request.Writes[index]; !write.IsCheck && (write.Value.Kind != cell.KindDeleted || t.findCell(write.Key) == nil) {
			return NewRefusal(CodeResourceExhausted, "node %q has reached its memory limit, so tile %q accepts only deletes of existing keys; delete keys, move tiles or raise GOMEMLIMIT",
				exhaustedNode.Name, request.Tile.Name)
		}
	}
	return nil
}

// needsRewriteForMemory reports that a replica's memory is low, and that a log rewrite would free a third of logLength.
func (t *ownedTile) needsRewriteForMemory(logLength uint64) bool {
	return logLength > t.estimateRewriteBytes()*3/2 && t.IsMemoryLow()
}
