package section

import "hash/maphash"

// minSlotCount is the size of an index that holds one cell. It is a power of two.
const minSlotCount = 8

// indexSeed is secret, so that no client can choose keys that collide. Nothing iterates over an
// index, so the seed does not affect a node's behaviour.
var indexSeed = maphash.MakeSeed()

// cellIndex is a hash table with linear probing. Unlike a Go map
// it lets a Prefetcher split a lookup into its memory accesses (journal/packed-node.md).
type cellIndex []indexSlot

type indexSlot struct {
	hash uint64
	cell *Cell
}

// findSlot returns the first slot from start on that is empty or holds hash.
func (x cellIndex) findSlot(start, hash uint64) (index uint64) {
	mask := uint64(len(x) - 1)
	for index = start & mask; x[index].cell != nil && x[index].hash != hash; {
		index = (index + 1) & mask
	}
	return index
}

func (x cellIndex) findCell(key []byte) *Cell {
	if len(x) == 0 {
		return nil
	}
	hash := maphash.Bytes(indexSeed, key)
	index := x.findSlot(hash, hash)
	for x[index].cell != nil && x[index].cell.Key != string(key) {
		index = x.findSlot(index+1, hash)
	}
	return x[index].cell
}

// addCell adds a cell that the index lacks. cellCount includes it. At most 3/4 of the slots are used.
func (x *cellIndex) addCell(c *Cell, cellCount int) {
	if 4*cellCount > 3*len(*x) {
		x.resize(max(2*len(*x), minSlotCount))
	}
	x.insertSlot(indexSlot{maphash.String(indexSeed, c.Key), c})
}

// removeCell moves later slots back, so that no search ends at the gap. cellCount excludes c.
func (x *cellIndex) removeCell(c *Cell, cellCount int) {
	slots, hash := *x, maphash.String(indexSeed, c.Key)
	mask, gap := uint64(len(slots)-1), slots.findSlot(hash, hash)
	for slots[gap].cell != c {
		gap = slots.findSlot(gap+1, hash)
	}
	for index := (gap + 1) & mask; slots[index].cell != nil; index = (index + 1) & mask {
		if (index-slots[index].hash)&mask >= (index-gap)&mask {
			slots[gap], gap = slots[index], index
		}
	}
	if slots[gap] = (indexSlot{}); 8*cellCount < len(slots) && len(slots) >= 4*minSlotCount {
		x.resize(len(slots) / 4)
	}
}

func (x *cellIndex) resize(slotCount int) {
	previous := *x
	*x = make(cellIndex, slotCount)
	for _, slot := range previous {
		if slot.cell != nil {
			x.insertSlot(slot)
		}
	}
}

func (x cellIndex) insertSlot(slot indexSlot) {
	index := x.findSlot(slot.hash, slot.hash)
	for x[index].cell != nil {
		index = x.findSlot(index+1, slot.hash)
	}
	x[index] = slot
}
