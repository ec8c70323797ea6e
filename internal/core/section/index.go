package section

import "hash/maphash"

// minSlotCount is the size of an index that holds one cell. It is a power of two.
const minSlotCount = 8

// indexSeed is secret, so that no client can choose keys that collide. Nothing iterates over an
// index, so the seed does not affect a node's behaviour.
var indexSeed = maphash.MakeSeed()

// cellIndex is a hash table with linear probing from keys to positions in Strip.Cells. Unlike a Go map, it holds no
// pointer for the collector to follow (journal/decisions/cell-layout.md).
type cellIndex []indexSlot

// indexSlot is empty if hash is 0.
type indexSlot struct{ hash, position uint32 }

// hashKey never returns 0.
func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(indexSeed, key)) | 1<<31 }

// findSlot returns the first slot from start on that is empty or holds hash.
func (x cellIndex) findSlot(start, hash uint32) (index uint32) {
	mask := uint32(len(x) - 1)
	for index = start & mask; x[index].hash != 0 && x[index].hash != hash; {
		index = (index + 1) & mask
	}
	return index
}

// findCell returns the element of cells that has key, or nil.
func (x cellIndex) findCell(cells []*Cell, key []byte) *Cell {
	if len(x) == 0 {
		return nil
	}
	hash := hashKey(key)
	for index := x.findSlot(hash, hash); x[index].hash != 0; index = x.findSlot(index+1, hash) {
		if c := cells[x[index].position]; c.Key == string(key) {
			return c
		}
	}
	return nil
}

// addCell adds a cell that the index lacks. cellCount includes it. At most 3/4 of the slots are used.
func (x *cellIndex) addCell(c *Cell, cellCount int) {
	if 4*cellCount > 3*len(*x) {
		x.resize(max(2*len(*x), minSlotCount))
	}
	x.insertSlot(indexSlot{hashKey([]byte(c.Key)), c.position})
}

// removeCell moves later slots back, so that no search ends at the gap. cellCount excludes c.
func (x *cellIndex) removeCell(c *Cell, cellCount int) {
	slots, hash := *x, hashKey([]byte(c.Key))
	mask, gap := uint32(len(slots)-1), slots.findSlot(hash, hash)
	for slots[gap].position != c.position {
		gap = slots.findSlot(gap+1, hash)
	}
	for index := (gap + 1) & mask; slots[index].hash != 0; index = (index + 1) & mask {
		if (index-slots[index].hash)&mask >= (index-gap)&mask {
			slots[gap], gap = slots[index], index
		}
	}
	if slots[gap] = (indexSlot{}); 8*cellCount < len(slots) && len(slots) >= 4*minSlotCount {
		x.resize(len(slots) / 4)
	}
}

// moveCells replaces each position p with newPositions[p].
func (x cellIndex) moveCells(newPositions []uint32) {
	for index, slot := range x {
		if slot.hash != 0 {
			x[index].position = newPositions[slot.position]
		}
	}
}

func (x *cellIndex) resize(slotCount int) {
	previous := *x
	*x = make(cellIndex, slotCount)
	for _, slot := range previous {
		if slot.hash != 0 {
			x.insertSlot(slot)
		}
	}
}

func (x cellIndex) insertSlot(slot indexSlot) { x[x.findSlot(slot.hash, 0)] = slot }
