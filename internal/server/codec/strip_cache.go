package codec

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Sorting and encoding a read's cells follows several pointers for each, and most cells have not changed since the last read of
// their strip. A StripCache keeps that read's encoding. The next read copies it, and encodes only the cells whose change number differs.
//
// Invariant: a change number names one register of one cell under one definition of its tile, for the life of the node. An entry
// therefore needs no invalidation, and a stale one only misses. It holds no pointer, so it keeps no removed tile in memory.
//
// The rejected alternative keys whole strips by their digest. The busiest overlaps are read most, and change between any two
// reads (journal/decisions/write-cost.md).

const (
	// A strip with fewer cells is encoded faster than it is found, and a larger one would evict many others.
	minCachedCellCount, maxCachedCellCount = 4, 4096
	maxCachedStripBytes                    = 512 << 10
	// entryOverheadBytes is the memory of an encodedStrip and its slot in the map.
	entryOverheadBytes = 128
)

// StripCache holds the encodings of recently read strips. It is safe for concurrent use. A nil cache keeps nothing.
type StripCache struct {
	maxBytes int

	mutex     sync.Mutex
	strips    map[stripKey]*encodedStrip
	byteCount int
}

// stripKey has a zero overlap for a read of the tile.
type stripKey struct {
	tile              cell.TileID
	strip             topology.StripID
	overlap           topology.OverlapID
	overlapDefinition uint64
}

// encodedStrip holds the cells of one strip, in the order of a response.
type encodedStrip struct {
	// isInUse is guarded by the cache's mutex. The goroutine that has set it owns the other fields.
	isInUse bool
	// countedBytes is its part of StripCache.byteCount.
	countedBytes int
	cells        []encodedCell
	data         []byte
}

type encodedCell struct {
	changeNumber uint64
	// end is the offset in data that follows the cell.
	end uint32
	// listIndex is the cell's index in the node's list of the strip.
	listIndex               uint16
	isSettled, hasConflicts bool
}

// cellFormat holds the arguments of appendCell that one response shares.
type cellFormat struct {
	field     tag
	overlap   *topology.LocalOverlap
	textLimit int
}

func getOverlapFormat(overlap *topology.LocalOverlap) cellFormat {
	return cellFormat{tagReadOverlapCells, overlap, math.MaxInt}
}

var tileFormat = cellFormat{tagReadTileCells, nil, maxCellTextBytes}

// NewStripCache returns a cache of about maxBytes.
func NewStripCache(maxBytes int) *StripCache {
	return &StripCache{maxBytes: maxBytes, strips: map[stripKey]*encodedStrip{}}
}

// appendSortedCells appends cells in order of strip, field and key. It passes addConflicts the cells with conflicts of each strip.
func (c *StripCache) appendSortedCells(buffer []byte, cells []node.Cell, format cellFormat, addConflicts func(*topology.LocalStrip, uint32)) []byte {
	if !slices.IsSortedFunc(cells, compareStrips) {
		cells = slices.Clone(cells)
		slices.SortStableFunc(cells, compareStrips)
	}
	for len(cells) > 0 {
		strip, count := cells[0].Strip, 1
		for count < len(cells) && cells[count].Strip == strip {
			count++
		}
		var conflictCount uint32
		buffer, conflictCount = c.appendStrip(buffer, cells[:count], format)
		if conflictCount > 0 {
			addConflicts(strip, conflictCount)
		}
		cells = cells[count:]
	}
	return buffer
}

func compareStrips(a, b node.Cell) int {
	if a.Strip == b.Strip {
		return 0
	}
	return a.Strip.Index - b.Strip.Index
}

func (c *StripCache) appendStrip(buffer []byte, cells []node.Cell, format cellFormat) (_ []byte, conflictCount uint32) {
	key := stripKey{tile: cells[0].Strip.Tile.ID, strip: cells[0].Strip.ID}
	if format.overlap != nil {
		key.overlap, key.overlapDefinition = format.overlap.ID, format.overlap.Definition
	}
	entry := c.acquireEntry(key, len(cells))
	if entry == nil {
		for _, content := range sortCells(cells) {
			var hasConflicts bool
			buffer, hasConflicts = appendCell(buffer, format.field, content, format.overlap, format.textLimit)
			if hasConflicts {
				conflictCount++
			}
		}
		return buffer, conflictCount
	}
	defer c.releaseEntry(key, entry)
	if !entry.hasOrderOf(cells) {
		entry.resetOrder(cells)
	}
	return entry.appendCells(buffer, cells, format)
}

// acquireEntry returns nil if the strip is not to be cached, or if another read uses its entry.
func (c *StripCache) acquireEntry(key stripKey, cellCount int) *encodedStrip {
	if c == nil || cellCount < minCachedCellCount || cellCount > maxCachedCellCount {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.strips[key]
	if entry == nil {
		entry = new(encodedStrip)
		c.strips[key] = entry
	} else if entry.isInUse {
		return nil
	}
	entry.isInUse = true
	return entry
}

// releaseEntry evicts in the map's random order. Tiles are read in turn, for which evicting the oldest would miss every time.
func (c *StripCache) releaseEntry(key stripKey, entry *encodedStrip) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size := entryOverheadBytes + cap(entry.data) + cap(entry.cells)*int(unsafe.Sizeof(encodedCell{}))
	c.byteCount += size - entry.countedBytes
	entry.countedBytes, entry.isInUse = size, false
	if len(entry.data) == 0 {
		c.removeEntry(key, entry)
	}
	if c.byteCount <= c.maxBytes {
		return
	}
	for otherKey, other := range c.strips {
		if !other.isInUse {
			c.removeEntry(otherKey, other)
		}
		if c.byteCount <= c.maxBytes {
			return
		}
	}
}

func (c *StripCache) removeEntry(key stripKey, entry *encodedStrip) {
	delete(c.strips, key)
	c.byteCount -= entry.countedBytes
}

func (e *encodedCell) isEncodingOf(content *node.Cell) bool {
	return e.changeNumber == content.ChangeNumber && e.changeNumber != 0 && e.isSettled == content.IsSettled
}

// hasOrderOf reports that the entry's order sorts cells. Two unchanged cells are still in order, so it compares only the others.
func (s *encodedStrip) hasOrderOf(cells []node.Cell) bool {
	if len(s.cells) != len(cells) {
		return false
	}
	var previous *node.Cell
	isPreviousUnchanged := false
	for index := range s.cells {
		content := &cells[s.cells[index].listIndex]
		isUnchanged := s.cells[index].isEncodingOf(content)
		if index > 0 && (!isUnchanged || !isPreviousUnchanged) && compareCells(previous, content) >= 0 {
			return false
		}
		previous, isPreviousUnchanged = content, isUnchanged
	}
	return true
}

// resetOrder sorts cells, and forgets their encodings.
func (s *encodedStrip) resetOrder(cells []node.Cell) {
	s.cells = slices.Grow(s.cells[:0], len(cells))
	for index := range cells {
		s.cells = append(s.cells, encodedCell{listIndex: uint16(index)})
	}
	slices.SortFunc(s.cells, func(a, b encodedCell) int { return compareCells(&cells[a.listIndex], &cells[b.listIndex]) })
}

// appendCells needs hasOrderOf(cells). It leaves their encoding in the entry, or none if that is too large.
func (s *encodedStrip) appendCells(buffer []byte, cells []node.Cell, format cellFormat) (_ []byte, conflictCount uint32) {
	start, hasChanged := len(buffer), false
	// The unchanged cells in data[copyStart:copyEnd] have not been appended yet.
	var copyStart, copyEnd uint32
	for index := range s.cells {
		encoded := &s.cells[index]
		content := &cells[encoded.listIndex]
		if encoded.isEncodingOf(content) {
			copyEnd = encoded.end
		} else {
			buffer = append(buffer, s.data[copyStart:copyEnd]...)
			copyStart, copyEnd, hasChanged = encoded.end, encoded.end, true
			buffer, encoded.hasConflicts = appendCell(buffer, format.field, content, format.overlap, format.textLimit)
			encoded.changeNumber, encoded.isSettled = content.ChangeNumber, content.IsSettled
		}
		encoded.end = uint32(len(buffer)-start) + copyEnd - copyStart
		if encoded.hasConflicts {
			conflictCount++
		}
	}
	buffer = append(buffer, s.data[copyStart:copyEnd]...)
	if len(buffer)-start > maxCachedStripBytes {
		s.data = nil
	} else if hasChanged {
		s.data = append(s.data[:0], buffer[start:]...)
	}
	return buffer, conflictCount
}
