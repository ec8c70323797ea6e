package section

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// FieldIDSize is the length of the field ID that begins a cell's key.
const FieldIDSize = 4

// AppendKey appends the key of a cell: its field's ID, little-endian, and its name.
func AppendKey(buffer []byte, field *topology.Field, name string) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(field.ID)), name...)
}

// State is one immutable content of a cell.
type State struct {
	Register cell.Register
	Digest   cell.Digest
	// sequence is the number of the change that produced this state.
	sequence uint64
	// previous is the state that this one replaced, until the store's history drops it.
	previous *State
}

var emptyState = &State{}

// Cell is one key of one tile. A delete is a write; garbage.go describes how a cell is removed.
type Cell struct {
	Strip *Strip
	Field *topology.Field
	Key   string
	// KeyHash is the same on every tile. It seeds the digest and places the cell in a key range.
	KeyHash uint64
	// Serial orders Strip.Cells.
	Serial uint32
	// Pending is the join of the PendingCount writes that the tile has accepted and not committed.
	PendingCount int32
	Pending      cell.Register
	// IsUnlogged means that the cell holds a learned write which waits to enter the tile's log.
	IsUnlogged bool
	// isGarbage is set while the cell is in one of its strip's queues of garbage.
	isGarbage, isRemoved bool
	// BacklogPosition belongs to the backlog of the strip's overlap, if the strip has only one.
	BacklogPosition int32

	state *State
	// older and newer link the strip's cells in the order of their last change.
	older, newer *Cell
}

// Name returns the key without its field.
func (c *Cell) Name() string { return c.Key[FieldIDSize:] }

// Current returns the committed state.
func (c *Cell) Current() *State { return c.state }

// HasChangedSince reports whether a change numbered above sequence altered the cell.
func (c *Cell) HasChangedSince(sequence uint64) bool { return c.Current().sequence > sequence }

// GetStateAt returns the state after the change numbered sequence, which must be within the history.
func (c *Cell) GetStateAt(sequence uint64) *State {
	for state := c.Current(); state != nil; state = state.previous {
		if state.sequence <= sequence {
			return state
		}
	}
	return emptyState
}

// Strip holds the cells of one strip of one tile.
type Strip struct {
	*topology.LocalStrip
	Section *Tile
	// Origin and StoredID are those of the tile's topology.Member.
	Origin   cell.TileID
	StoredID topology.StripID
	// Cells is in order of creation. It may hold cells whose register is empty, removed ones among them.
	Cells []*Cell
	// NextSerial is that of the next cell.
	NextSerial uint32
	garbage

	index  cellIndex
	digest cell.Digest
	newest *Cell
	// horizon is the lowest sequence at which every cell's state is still known.
	horizon uint64
	// contendedUntil holds the node time until which a collector spreads each of some cells.
	contendedUntil     map[*Cell]time.Duration
	lastContendedUntil time.Duration
	// auditedDigest is the digest of the cells below auditedSerial, which the running audit has covered.
	auditedSerial uint32
	auditedDigest cell.Digest
}

// maxContendedCellCount bounds the marks of a strip on which some cell is always contended.
const maxContendedCellCount = 1024

// MarkContended records that a collector spreads the writes of c until a node time, which must not fall between calls.
func (s *Strip) MarkContended(c *Cell, until time.Duration) {
	if s.contendedUntil == nil || len(s.contendedUntil) == maxContendedCellCount {
		s.contendedUntil = map[*Cell]time.Duration{}
	}
	s.contendedUntil[c], s.lastContendedUntil = until, until
}

// IsContended reports that the overlaps need not hurry with c.
func (s *Strip) IsContended(c *Cell, now time.Duration) bool {
	if now >= s.lastContendedUntil {
		s.contendedUntil = nil
		return false
	}
	return now < s.contendedUntil[c]
}

// FindCell returns the cell with a key made by AppendKey, or nil.
func (s *Strip) FindCell(key []byte) *Cell { return s.index.findCell(key) }

// CreateCell adds an empty cell for a key that FindCell did not find.
func (s *Strip) CreateCell(field *topology.Field, key []byte) *Cell {
	c := newCell(key)
	c.Strip, c.Field, c.KeyHash, c.Serial = s, field, xxh3.HashSeed(key, uint64(s.ID)), s.NextSerial
	c.state = emptyState
	s.Cells, s.NextSerial = append(s.Cells, c), s.NextSerial+1
	s.index.addCell(c, len(s.Cells)-s.removedCount)
	s.Section.CellCount++
	return c
}

// ListCellsFrom returns the part of Cells that begins at serial.
func (s *Strip) ListCellsFrom(serial uint32) []*Cell {
	index, _ := slices.BinarySearchFunc(s.Cells, serial, func(c *Cell, serial uint32) int { return cmp.Compare(c.Serial, serial) })
	return s.Cells[index:]
}

func (s *Strip) moveToNewest(c *Cell) {
	if s.newest == c {
		return
	}
	if s.unlink(c); s.newest != nil {
		s.newest.newer = c
	}
	c.older, s.newest = s.newest, c
}

func (s *Strip) unlink(c *Cell) {
	if s.newest == c {
		s.newest = c.older
	}
	if c.newer != nil {
		c.newer.older = c.older
	}
	if c.older != nil {
		c.older.newer = c.newer
	}
	c.older, c.newer = nil, nil
}
