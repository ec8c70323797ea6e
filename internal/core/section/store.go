// Package section holds the cells of a node's tiles, their digests and their recent history.
// Everything in a section is durable: a cell is joined only after its commit or fsync.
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
	Strips     []*Strip
	StripsByID map[topology.StripID]*Strip
}

// Store holds the sections of all tiles of a node.
type Store struct {
	// Tiles is parallel to Local.Tiles.
	Tiles     []*Tile
	Local     *topology.Local
	CellCount int
	// HistoryBytes is the memory that replaced states use. HistoryLimit bounds it; 0 keeps none.
	HistoryBytes, HistoryLimit int

	clock *timer.Clock
	// sequence counts the changes since the node started.
	sequence uint64
	// history lists, oldest first, the states that still point to their predecessor.
	history changeQueue
}

// NewStore returns empty sections for the tiles of local.
func NewStore(local *topology.Local, clock *timer.Clock) *Store {
	store := &Store{Local: local, clock: clock}
	for _, definition := range local.Tiles {
		tile := &Tile{LocalTile: definition, StripsByID: make(map[topology.StripID]*Strip, len(definition.Strips))}
		for _, stripDefinition := range definition.Strips {
			strip := &Strip{LocalStrip: stripDefinition, store: store}
			tile.Strips = append(tile.Strips, strip)
			tile.StripsByID[strip.ID] = strip
		}
		store.Tiles = append(store.Tiles, tile)
	}
	return store
}

// GetStrip returns the cells of a strip.
func (s *Store) GetStrip(strip *topology.LocalStrip) *Strip {
	return s.Tiles[strip.Tile.Index].Strips[strip.Index]
}

// Join joins an update into its cell. It returns the previous register, and whether that changed.
func (s *Store) Join(update Update) (previous cell.Register, isChanged bool) {
	c, old := update.Cell, update.Cell.Current()
	joined := cell.Join(old.Register, update.Register)
	if joined == old.Register {
		return joined, false
	}
	s.sequence++
	state := newState(joined)
	state.Digest, state.sequence = c.computeDigest(joined), s.sequence
	if old != emptyState {
		state.previous = old
		size := len(old.Register) + historyOverhead
		s.history.pushChange(change{strip: c.Strip, state: state, sequence: s.sequence, time: s.clock.Now, size: size})
		s.HistoryBytes += size
	}
	c.state.Store(state)
	c.Strip.replaceDigest(c, old, state)
	c.Strip.moveToNewest(c)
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
