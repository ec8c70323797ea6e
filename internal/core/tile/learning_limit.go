package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// While a tile's node or last backup is out of memory, the tile keeps the size that it had then. It drops each message that would
// make its values larger than that, and the overlap is unsettled until the tile has moved or memory is free.
//
// Purges, and writes after a failover, need matching digests, and so every cell that the tile has dropped. Neither may wait for
// memory that only a purge frees. The tile therefore counts a deleted key as freed at once, also while the delete is in a
// neighbour's backlog, and may grow a little for a new owner.
// Both take the part of the limit beyond memory.Ledger.IsOutOfMemory, and end with it. The delete of a key that the tile lacks takes
// memory until its purge, and may exceed the limit only as far as a failover may.

const (
	// overwriteSlackDivisor gives the growth that overwrites may cause, as a part of the tile's size. Their encodings vary.
	overwriteSlackDivisor = 64
	// A change of owner permits a further failoverSlackDivisor-th of the tile's size, and failoverSlackFactor times
	// Settings.MaxUnloggedBytes, which is the memory of that many bytes of short cells.
	failoverSlackDivisor, failoverSlackFactor = 4, 8
)

// growth is what changes would add to the memory of a tile's values.
type growth struct {
	// netBytes subtracts what the changes delete or shorten, and addedBytes does not.
	netBytes, addedBytes int64
	// createdCount counts the cells that exist only because the message has named them.
	createdCount int
	// tombstoneBytes is the memory of those that get only deletes. It is no part of the values.
	tombstoneBytes int64
}

func measureGrowth(changes []section.Update) (result growth) {
	for _, change := range changes {
		c := change.Cell
		joined := change.GetJoined()
		joinedBytes := estimateCellMemory(c.MeasureValue(joined))
		difference := joinedBytes - estimateCellMemory(c.MeasureValue(c.Register()))
		result.netBytes, result.addedBytes = result.netBytes+difference, result.addedBytes+max(difference, 0)
		if c.Register() == "" {
			result.createdCount++
			if joinedBytes == 0 && joined.Summarize().DeleteCount > 0 {
				result.tombstoneBytes += estimateCellMemory(len(c.Key)+len(joined), 1)
			}
		}
	}
	return result
}

// lacksMemoryToLearn reports that the tile must drop changes of other tiles. source is nil for a broadcast.
func (t *ownedTile) lacksMemoryToLearn(source *agreement.Endpoint, changes []section.Update) bool {
	// One message may be larger than the replica share. Its bytes enter both the cells and the log.
	ledger := t.host.Memory
	if ledger.HasLimit() && !ledger.CanHold(2*int64(countChangedBytes(changes))) && measureGrowth(changes).addedBytes > 0 {
		return true
	}
	if !ledger.IsOutOfMemory() && t.FindVoterOutOfMemory() == nil {
		t.frozenBytes = 0
		return false
	}
	growth := measureGrowth(changes)
	if t.frozenBytes == 0 {
		t.frozenBytes = estimateCellMemory(t.section.LiveBytes, max(t.section.CellCount-growth.createdCount, 1))
	}
	if growth.tombstoneBytes > 0 && !ledger.CanAllocate(growth.tombstoneBytes, true) {
		return true
	}
	if growth.addedBytes == 0 {
		return false
	}
	// The neighbour's deletes wait behind this message, and will free more than it takes.
	if source != nil && source.ExpectsDeletes && t.FindVoterOutOfMemory() == nil && ledger.CanAllocate(growth.addedBytes, false) {
		return false
	}
	// A full backup would have to take those cells, and they would keep the other from catching up.
	completesFailover := source != nil && source.HasNewOwner() && !t.AwaitsVoterWithMemory()
	maxBytes := t.frozenBytes + t.frozenBytes/overwriteSlackDivisor
	if completesFailover {
		maxBytes += t.frozenBytes/failoverSlackDivisor + int64(failoverSlackFactor*t.host.MaxUnloggedBytes)
	}
	valueBytes := estimateCellMemory(t.section.ValueBytes, t.section.ValueCellCount)
	return growth.netBytes > 0 && valueBytes+growth.netBytes > maxBytes || !ledger.CanAllocate(growth.addedBytes, completesFailover)
}
