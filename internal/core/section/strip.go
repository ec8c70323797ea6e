package section

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Strip holds the cells of one strip of one tile. The fields that every exchange reads come first.
type Strip struct {
	digest cell.Digest
	// horizon is the lowest sequence of a view whose cells' states are all still known.
	horizon uint64
	// viewedSequence is that of the latest view. No view can read a state with a higher one.
	viewedSequence uint64
	changes        changeIndex
	// OnChange, unless nil, runs when Join has changed a cell. It must not change the section.
	OnChange func()
	// Cells is in order of creation. It may hold cells whose register is empty, removed ones among them.
	Cells   []*Cell
	index   cellIndex
	Section *Tile
	// ID, Index, Members and Overlaps repeat those of LocalStrip, where each would be a cache miss.
	ID       topology.StripID
	Index    int
	Members  []topology.Member
	Overlaps []*topology.LocalOverlap
	// OverlapIndexes holds the Index of each of Overlaps. firstOverlapIndex backs it if there is one.
	OverlapIndexes    []int32
	firstOverlapIndex [1]int32
	// auditedDigest is the digest of the cells below auditedSerial, which the running audit has covered.
	auditedSerial uint32
	// Origin and StoredID are those of the tile's topology.Member. nextOrigin is that of the member after it.
	Origin, nextOrigin cell.TileID
	StoredID           topology.StripID
	*topology.LocalStrip
	garbage

	// ConflictCount is the number of cells that count as conflicts.
	ConflictCount int
	// ExpiryDigest identifies the expired values, and is 0 if there is none.
	ExpiryDigest uint64
	// expiryBounds is nil until GetExpiryBounds has returned any.
	expiryBounds *expiryBounds
	// NextSerial is that of the next cell.
	NextSerial uint32
	// IsRecreated reports that the tile has lost its log during its present membership, and so joins the strip again.
	IsRecreated bool
	// contendedUntil holds the node time until which a collector spreads each of some cells.
	contendedUntil     map[*Cell]time.Duration
	lastContendedUntil time.Duration
	auditedDigest      cell.Digest
}

// IsFounder reports that the tile has needed neither a cutoff nor cells from the other members.
func (s *Strip) IsFounder() bool { return s.GetMember().IsFounder && !s.IsRecreated }

// HasFormerCells reports that the tile may have held cells of the strip before its latest join.
func (s *Strip) HasFormerCells() bool { return s.IsRecreated || s.HasFormerMembership() }

func (s *Strip) init(tile *Tile, definition *topology.LocalStrip) {
	member := definition.GetMember()
	s.LocalStrip, s.Section, s.Origin, s.StoredID = definition, tile, member.Origin, member.StoredID
	s.ID, s.Index, s.Members, s.Overlaps = definition.ID, definition.Index, definition.Members, definition.Overlaps
	s.nextOrigin, s.OverlapIndexes = s.Members[(s.MemberIndex+1)%len(s.Members)].Origin, s.firstOverlapIndex[:0]
	for _, overlap := range s.Overlaps {
		s.OverlapIndexes = append(s.OverlapIndexes, int32(overlap.Index))
	}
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
func (s *Strip) FindCell(key []byte) *Cell { return s.index.findCell(s.Cells, key) }

// CreateCell adds an empty cell for a key that FindCell did not find.
func (s *Strip) CreateCell(field *topology.Field, key []byte) *Cell {
	c := newCell(key)
	c.Strip, c.Field, c.KeyHash, c.Serial = s, field, xxh3.HashSeed(key, uint64(s.ID)), s.NextSerial
	c.position = uint32(len(s.Cells))
	s.changes.appendCell(0)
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

// ListLastChanged yields the cells that the store changed at most changeCount changes before the strip's last.
func (s *Strip) ListLastChanged(changeCount uint64) iter.Seq[*Cell] {
	return func(yield func(*Cell) bool) {
		for position := range s.changes.listChangedSince(s.changes.latest - min(s.changes.latest, changeCount)) {
			if !yield(s.Cells[position]) {
				return
			}
		}
	}
}

// compactCells drops the removed cells from Cells.
func (s *Strip) compactCells() {
	previous, newPositions := s.Cells, make([]uint32, len(s.Cells))
	s.Cells, s.changes, s.removedCount = make([]*Cell, 0, len(previous)-s.removedCount), changeIndex{latest: s.changes.latest}, 0
	for position, c := range previous {
		if !c.isRemoved {
			c.position = uint32(len(s.Cells))
			s.Cells, newPositions[position] = append(s.Cells, c), c.position
			s.changes.appendCell(c.sequence)
		}
	}
	s.index.moveCells(newPositions)
}
