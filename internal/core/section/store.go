// Package section holds the cells of a node's tiles, their digests and their recent history.
// Everything in a section is durable: a cell is joined only after its commit, at this tile or at its origin.
package section

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// historyDuration is how long a replaced state stays readable. It exceeds the time for which an
	// agreed version is served, because the version's view is older than its agreement.
	historyDuration = 6 * time.Second
	// historyOverhead estimates the memory of a replaced state beyond its register.
	historyOverhead = 64
	// trimSlackDivisor lets Join exceed HistoryLimit by this fraction, so that it drops many states at
	// once and the processor waits for their cache misses together.
	trimSlackDivisor = 1024
)

// Update is a register to join into a cell.
type Update struct {
	Cell     *Cell
	Register cell.Register
}

// Ages tells the values that travel between two tiles at once from those that have been held for long.
type Ages interface {
	// AppendLateValues appends the hashes of the values of c that are not new, except that of the tile neighbour.
	AppendLateValues(hashes []uint64, c *Cell, neighbour cell.TileID) []uint64
	// HandleLateValues follows the OnExpiringChange of a cell from a neighbour. Its new values are late if sortedHashes lists them, or areAllLate is set.
	HandleLateValues(c *Cell, sortedHashes []uint64, areAllLate bool)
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
	// ValueCellCount and ValueBytes are the parts of CellCount and LiveBytes that no purge will free.
	ValueCellCount, ValueBytes int
	// OnGarbage, unless nil, runs when a strip may have cells to purge or remove.
	OnGarbage func()
	// OnReadingChange, unless nil, runs when Join has changed a cell whose field has SupersedesOwn.
	OnReadingChange func(c *Cell, previous cell.Register)
	// OnExpiringChange, unless nil, runs after each change of a cell whose field has a TTL, or that has an expired value.
	OnExpiringChange func(c *Cell, previous cell.Register)
	// Ages, unless nil, follows the values that can expire.
	Ages Ages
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
	// history lists, oldest first, the changes whose replaced states a view can still read.
	history changeQueue
	cache   registerCache
}

// NewStore returns a store without tiles.
func NewStore(local *topology.Local, clock *timer.Clock) *Store {
	return &Store{Local: local, clock: clock}
}

// NewTile returns an empty section. The store refers to it only from the history.
func (s *Store) NewTile(definition *topology.LocalTile) *Tile {
	tile := &Tile{LocalTile: definition, Local: s.Local, StripsByID: map[topology.StripID]*Strip{}, StripsByStoredID: map[topology.StripID]*Strip{}, store: s}
	strips := make([]Strip, len(definition.Strips))
	for index := range strips {
		strip := &strips[index]
		strip.init(tile, definition.Strips[index])
		tile.Strips = append(tile.Strips, strip)
		tile.StripsByID[strip.ID], tile.StripsByStoredID[strip.StoredID] = strip, strip
	}
	return tile
}

// ListStrips returns the strips of an overlap of the tile. The caller must not change the result.
func (t *Tile) ListStrips(overlap *topology.LocalOverlap) (strips []*Strip) {
	if len(overlap.Strips) == 1 {
		index := overlap.Strips[0].Index
		return t.Strips[index : index+1 : index+1]
	}
	for _, strip := range overlap.Strips {
		strips = append(strips, t.Strips[strip.Index])
	}
	return strips
}

// Load joins an update into a tile of which no view has been taken, and keeps no history.
func (s *Store) Load(update Update) {
	// A log rewrite may restate the watermark before a cell that it covers, so the watermark plays no part here.
	c := update.Cell
	if previous, joined := c.register, cell.Join(c.register, update.Register); joined != previous {
		if s.replaceRegister(c, joined); previous != "" {
			c.Strip.horizon = s.sequence
		}
	}
}

// replaceRegister gives c the next sequence and a register that differs from its present one.
func (s *Store) replaceRegister(c *Cell, register cell.Register) {
	strip, difference := c.Strip, c.computeDigest(register).Subtract(c.ComputeDigest())
	// Such a change involves no conflict, floor or garbage.
	replacesSingleValue := c.register.IsSingleValue() && register.IsSingleValue()
	if addedBytes := len(register) - len(c.register); replacesSingleValue {
		strip.Section.LiveBytes += addedBytes
		strip.Section.ValueBytes += addedBytes
	} else {
		strip.countChange(c, register)
	}
	s.sequence++
	previous := c.register
	c.state = state{register: register, sequence: s.sequence}
	strip.addToDigest(c, difference)
	strip.changes.recordChange(c.position, s.sequence)
	if !replacesSingleValue {
		c.QueueIfGarbage()
	}
	if c.Field.TTL != 0 || strip.ExpiryDigest != 0 {
		strip.ExpiryDigest += c.hashExpiredValues(register) - c.hashExpiredValues(previous)
	}
	if strip.expiryBounds != nil {
		strip.expiryBounds.addCell(c)
	}
	// A value that has expired keeps its flag when the field's TTL is removed.
	if (c.Field.TTL != 0 || register.HasExpiredValue()) && strip.Section.OnExpiringChange != nil {
		strip.Section.OnExpiringChange(c, previous)
	}
	if strip.Section.recent != nil {
		strip.Section.recordChange(c, difference)
	}
}

// countChange updates the totals of s and its tile, before register replaces that of c.
func (s *Strip) countChange(c *Cell, register cell.Register) {
	s.Section.LiveBytes += c.estimateSize(register) - c.estimateSize(c.register)
	s.Section.countValueChange(c, register)
	s.recordFloor(c, register)
	if s.IsConflict(c.Field, c.register) {
		s.ConflictCount--
	}
	if s.IsConflict(c.Field, register) {
		s.ConflictCount++
	}
}

func (c *Cell) hashExpiredValues(register cell.Register) (sum uint64) {
	for entry := range register.Entries() {
		if entry.IsExpired {
			sum += xxh3.HashStringSeed(c.Key, uint64(entry.Origin)+entry.Timestamp)
		}
	}
	return sum
}

// Join joins an update into its cell, which must not be removed. It returns the previous register, and whether that changed.
func (s *Store) Join(update Update) (previous cell.Register, isChanged bool) {
	c, old, joined := update.Cell, update.Cell.state, update.GetJoined()
	if joined == old.register {
		return old.register, false
	}
	if s.replaceRegister(c, joined); old.sequence > c.Strip.viewedSequence && !joined.IsEmpty() {
		// No view includes old. A purge enters the history nevertheless, which delays the removal of the cell.
		c.previous = old.previous
	} else if old.register != "" {
		replaced := change{strip: c.Strip, replaced: old, sequence: s.sequence, time: s.clock.Now}
		c.previous = s.history.pushChange(replaced)
		s.HistoryBytes += replaced.getSize()
	}
	if c.Field.SupersedesOwn && c.Strip.Section.OnReadingChange != nil {
		c.Strip.Section.OnReadingChange(c, old.register)
	}
	if c.Strip.OnChange != nil {
		c.Strip.OnChange()
	}
	if s.HistoryBytes > s.HistoryLimit+s.HistoryLimit/trimSlackDivisor {
		s.TrimHistory()
	}
	return old.register, true
}

// TrimHistory drops the replaced states that are too old or exceed HistoryLimit.
func (s *Store) TrimHistory() {
	for !s.history.isEmpty() && (s.HistoryBytes > s.HistoryLimit || s.clock.Now-s.history.getOldest().time > historyDuration) {
		s.history.prefetchOldest()
		oldest := s.history.popChange()
		s.HistoryBytes -= oldest.getSize()
		oldest.strip.horizon = oldest.sequence
	}
}
