package section

import (
	"encoding/binary"
	"unsafe"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// FieldIDSize is the length of the field ID that begins a cell's key.
const FieldIDSize = 4

// AppendKey appends the key of a cell: its field's ID, little-endian, and its name.
func AppendKey(buffer []byte, field *topology.Field, name string) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(field.ID)), name...)
}

// Cell is one key of one tile. A delete is a write; garbage.go describes how a cell is removed.
//
// Cells are most of a node's objects, so the collector follows only two pointers to other memory for each: one from
// Strip.Cells, and one to the register. The index, the order of changes and the history use integers (journal/decisions/cell-layout.md).
type Cell struct {
	Strip *Strip
	Field *topology.Field
	Key   string
	// KeyHash is the same on every tile. It seeds the digest and places the cell in a key range.
	KeyHash uint64
	state
	// Serial orders Strip.Cells, and position is the cell's index there.
	Serial, position uint32
	// Pending is the join of the PendingCount writes that the tile has accepted and not committed.
	Pending      cell.Register
	PendingCount int32
	// BacklogPosition belongs to the backlog of the strip's overlap, if the strip has only one.
	BacklogPosition int32
	// IsUnlogged means that the cell holds a learned write which waits to enter the tile's log.
	IsUnlogged bool
	// isGarbage is set while the cell is in garbage.waiting or garbage.purgeable, and isQueuedForRemoval while it is in garbage.removable.
	isGarbage, isQueuedForRemoval, isRemoved bool
	// hasChangedInQueue means that the cell's position in garbage.removable is older than its last change.
	hasChangedInQueue bool
}

// state is one content of a cell.
type state struct {
	register cell.Register
	// sequence is the number of the change that produced this state.
	sequence uint64
	// previous is the index in the store's history of the last earlier state that it has kept, or 0.
	previous uint64
}

// newCell returns a cell with a copy of key. A short key shares the cell's allocation, which saves the collector
// an object and a lookup a cache miss. The capacities fill the runtime's size classes.
func newCell(key []byte) *Cell {
	switch size := len(key); {
	case size <= 16:
		return newCellWithInlineKey[[16]byte](key)
	case size <= 32:
		return newCellWithInlineKey[[32]byte](key)
	case size <= 48:
		return newCellWithInlineKey[[48]byte](key)
	default:
		return &Cell{Key: string(key)}
	}
}

// newCellWithInlineKey requires that key fits in Bytes, an array.
func newCellWithInlineKey[Bytes any](key []byte) *Cell {
	object := new(struct {
		cell  Cell
		bytes Bytes
	})
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&object.bytes)), unsafe.Sizeof(object.bytes))
	object.cell.Key = unsafe.String(&bytes[0], copy(bytes, key))
	return &object.cell
}

// Name returns the key without its field.
func (c *Cell) Name() string { return c.Key[FieldIDSize:] }

// Register returns the committed content.
func (c *Cell) Register() cell.Register { return c.register }

// GetChangeNumber returns a number that no other state of any cell of the store has, or 0 unless register is the present content.
func (c *Cell) GetChangeNumber(register cell.Register) uint64 {
	if register != c.register {
		return 0
	}
	return c.sequence
}

// ComputeDigest returns the cell's term of its strip's digest.
func (c *Cell) ComputeDigest() cell.Digest { return c.computeDigest(c.register) }

// ComputeDigestWith returns the term that the cell would have with register.
func (c *Cell) ComputeDigestWith(register cell.Register) cell.Digest {
	return c.computeDigest(register)
}

// HasChangedSince reports whether a change numbered above sequence altered the cell.
func (c *Cell) HasChangedSince(sequence uint64) bool { return c.sequence > sequence }

// getStateAt returns the state after the change numbered sequence, which must be that of a readable view.
func (c *Cell) getStateAt(sequence uint64) state {
	found := c.state
	for found.sequence > sequence {
		found = c.Strip.Section.store.history.getState(found.previous)
	}
	return found
}

// hasHistory reports whether a view can read an earlier state of the cell.
func (c *Cell) hasHistory() bool { return c.Strip.Section.store.history.contains(c.previous) }
