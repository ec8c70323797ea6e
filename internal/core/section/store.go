// Package section holds the cells of a node's tiles, their digests and their recent history.
// Everything in a section is durable: a cell is joined only after its commit, at this tile or at its origin.
package section

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// historyDuration is how long a replaced state stays readable. It exceeds the time for which an
	// agreed version is served, because the version's snapshot is older than its agreement.
	historyDuration = 6 * time.Second
	// historyOverhead estimates the memory of a replaced state beyond its register.
	historyOverhead = 96
	// trimSlackDivisor lets Join exceed HistoryLimit by this fraction, so that it drops many states at
	// once and the processor waits for their cache misses together.
	trimSlackDivisor = 1024
)

// Update is a register to join into a cell.
type Update struct {
	Cell     *Cell
	Register cell.Register
}

// Tile is the section over one tile.
type Tile struct {
	*topology.LocalTile
	// Strips is parallel to LocalTile.Strips.
	Strips []*Strip
	// StripsByID serves the cells of messages, and StripsByStoredID those of the tile's log.
	StripsByID, StripsByStoredID map[topology.StripID]*Strip
	// Local is the latest topology that prescribes the tile's definition. A later one may give a field another merge
	// rule, which the tile must not use while it agrees with its neighbours on this definition.
	Local     *topology.Local
	CellCount int
	// LiveBytes is about the size of the encodings of all cells.
	LiveBytes int
	// OnGarbage, unless nil, runs when a strip may have cells to purge or remove.
	OnGarbage func()
	// HasDroppedCells reports that DecodeStoredCells has left out something that the topology no longer defines.
	HasDroppedCells bool

	store *Store
	// recent is nil unless the tile records its changes.
	recent *recentChanges
}

// Store holds the history that the tiles of a node share.
type Store struct {
	Local *topology.Local
	// HistoryBytes is the memory that replaced states use. HistoryLimit bounds it; 0 keeps none.
	HistoryBytes, HistoryLimit int
	// ScanCellCount is the number of cells that a Scan should visit without a pause.
	ScanCellCount int

	clock *timer.Clock
	// sequence counts the changes since the node started.
	sequence uint64
	// history lists, oldest first, the states that still point to their predecessor.
	history changeQueue
}

// NewStore returns a store without tiles.
func NewStore(local *topology.Local, clock *timer.Clock) *Store {
	return &Store{Local: local, clock: clock}
}

// NewTile returns an empty section. The store refers to it only from the history.
func (s *Store) NewTile(definition *topology.LocalTile) *Tile {
	tile := &Tile{LocalTile: definition, Local: s.Local, StripsByID: map[topology.StripID]*Strip{}, StripsByStoredID: map[topology.StripID]*Strip{}, store: s}
	for _, stripDefinition := range definition.Strips {
		strip := &Strip{LocalStrip: stripDefinition, Section: tile, Origin: stripDefinition.GetMember().Origin, StoredID: stripDefinition.GetMember().StoredID}
		tile.Strips = append(tile.Strips, strip)
		tile.StripsByID[strip.ID], tile.StripsByStoredID[strip.StoredID] = strip, strip
	}
	return tile
}

// ListStrips returns the strips of an overlap of the tile.
func (t *Tile) ListStrips(overlap *topology.LocalOverlap) (strips []*Strip) {
	for _, strip := range overlap.Strips {
		strips = append(strips, t.Strips[strip.Index])
	}
	return strips
}

// Load joins an update into a tile of which no view has been taken, and keeps no history.
func (s *Store) Load(update Update) {
	// A snapshot may restate the watermark before a cell that it covers, so the watermark plays no part here.
	c := update.Cell
	if state, old := s.replaceState(c, cell.Join(c.Current().Register, update.Register)); state != nil && old != emptyState {
		update.Cell.Strip.horizon = s.sequence
	}
}

// replaceState returns the cell's new state, or nil if it already holds joined, and its old one.
func (s *Store) replaceState(c *Cell, joined cell.Register) (state, old *State) {
	old = c.Current()
	if joined == old.Register {
		return nil, old
	}
	s.sequence++
	c.state = newState(joined)
	c.state.Digest, c.state.sequence = c.computeDigest(joined), s.sequence
	c.Strip.replaceDigest(c, old, c.state)
	c.Strip.moveToNewest(c)
	c.Strip.Section.LiveBytes += c.estimateSize(joined) - c.estimateSize(old.Register)
	c.QueueIfGarbage()
	if c.Strip.Section.recent != nil {
		c.Strip.Section.recordChange(c, old)
	}
	return c.state, old
}

// Join joins an update into its cell, which must not be removed. It returns the previous register, and whether that changed.
func (s *Store) Join(update Update) (previous cell.Register, isChanged bool) {
	state, old := s.replaceState(update.Cell, update.GetJoined())
	if state == nil {
		return old.Register, false
	}
	if old != emptyState {
		state.previous = old
		size := len(old.Register) + historyOverhead
		s.history.pushChange(change{strip: update.Cell.Strip, state: state, sequence: s.sequence, time: s.clock.Now, size: size})
		s.HistoryBytes += size
	}
	if s.HistoryBytes > s.HistoryLimit+s.HistoryLimit/trimSlackDivisor {
		s.TrimHistory()
	}
	return old.Register, true
}

// TrimHistory drops the replaced states that are too old or exceed HistoryLimit.
func (s *Store) TrimHistory() {
	for !s.history.isEmpty() && (s.HistoryBytes > s.HistoryLimit || s.clock.Now-s.history.getOldest().time > historyDuration) {
		oldest := s.history.popChange()
		s.HistoryBytes -= oldest.size
		oldest.state.previous, oldest.strip.horizon = nil, oldest.sequence
	}
}
