package section

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ErrUndefined reports a well-formed cell whose strip, field, type or origin the topology lacks.
var ErrUndefined = errors.New("the topology does not define it ('sheaf topology diff OLD NEW' names what was removed)")

// minPrefetchBytes is the input below which DecodeCells does not prefetch.
const minPrefetchBytes = 1 << 10

// typicalCellBytes is the encoding of a cell with a short key and one integer.
const typicalCellBytes = 64

// AppendCell appends one cell of a message.
//
//	| strip ID: 8 | key (field ID: 4, name): bytes | register: bytes |
func AppendCell(buffer []byte, c *Cell, register cell.Register) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendFixed(buffer, c.Strip.ID), c.Key), register)
}

// AppendStoredCell appends one cell of a record. The encoding is that of AppendCell, with the strip's StoredID.
func AppendStoredCell(buffer []byte, c *Cell, register cell.Register) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendFixed(buffer, c.Strip.StoredID), c.Key), register)
}

// EstimateCellSize returns the length of AppendCell's encoding of c, to within four bytes.
func EstimateCellSize(c *Cell) int { return c.estimateSize(c.Register()) }

func (c *Cell) estimateSize(register cell.Register) int {
	if register == "" {
		return 0
	}
	return 10 + len(c.Key) + len(register)
}

// DecodeCells appends the cells of a message to updates, and creates those that the tile lacks as empty cells. It
// checks each against the topology. The updates do not alias input.
func DecodeCells(updates []Update, tile *Tile, input []byte) ([]Update, error) {
	return decodeCells(updates, tile, tile.StripsByID, input, false)
}

// DecodeStoredCells is DecodeCells for a record. It leaves out what the cluster state has removed. A file that lacks
// a definition is an error.
func DecodeStoredCells(updates []Update, tile *Tile, input []byte) ([]Update, error) {
	return decodeCells(updates, tile, tile.StripsByStoredID, input, tile.Local.Revision != 0)
}

func decodeCells(updates []Update, tile *Tile, strips map[topology.StripID]*Strip, input []byte, dropsUndefined bool) ([]Update, error) {
	var strip *Strip
	var lastStripID topology.StripID
	var prefetcher Prefetcher
	updates = slices.Grow(updates, len(input)/typicalCellBytes)
	for d, index := (codec.Decoder{Input: input}), 0; d.HasMore(); index++ {
		if index%prefetch.BatchSize == 0 && len(d.Input) >= minPrefetchBytes {
			prefetchCells(&prefetcher, strips, d)
		}
		stripID, key, register := topology.StripID(d.ReadFixed()), d.ReadBytes(), d.ReadBytes()
		if d.Err != nil || len(key) < FieldIDSize {
			return updates, codec.ErrMalformed
		}
		if stripID != lastStripID {
			strip, lastStripID = strips[stripID], stripID
		}
		update, err := tile.resolveUpdate(strip, key, register)
		if err != nil && (!dropsUndefined || !errors.Is(err, ErrUndefined)) {
			return updates, err
		}
		if tile.HasDroppedCells = tile.HasDroppedCells || err != nil; update.Register != "" {
			updates = append(updates, update)
		}
		// The owner may drop the update, which leaves a new cell empty.
		if update.Cell != nil && update.Cell.register == "" && (update.Register == "" || tile.OnGarbage != nil) {
			update.Cell.QueueIfGarbage()
		}
	}
	return updates, nil
}

// resolveUpdate returns the part of a cell that the topology defines, and an error unless that is all of it.
func (t *Tile) resolveUpdate(strip *Strip, key, encoded []byte) (Update, error) {
	var c *Cell
	if strip != nil {
		c = strip.FindCell(key)
	}
	// Every overlap of a wide strip delivers the same register, which needs no copy and no second check.
	if c != nil && string(c.register) == string(encoded) {
		return Update{c, c.register}, nil
	}
	if c != nil && t.store.cache.hasDecoded(c, encoded) {
		return Update{c, t.store.cache.decoded}, nil
	}
	name, register := key[FieldIDSize:], cell.Register(encoded)
	if register.Validate() != nil {
		return Update{}, codec.ErrMalformed
	}
	if strip == nil {
		return Update{}, fmt.Errorf("tile %q: the strip of key %q: %w", t.Name, name, ErrUndefined)
	}
	if c == nil {
		field := t.Local.FieldsByID[topology.FieldID(binary.LittleEndian.Uint32(key))]
		if field == nil {
			return Update{}, fmt.Errorf("tile %q strip %q: the field of key %q: %w", t.Name, strip.Name, name, ErrUndefined)
		}
		c = strip.CreateCell(field, key)
	}
	for entry := range register.Entries() {
		if !c.isDefined(entry) {
			return Update{c, register.Filter(c.isDefined)}, fmt.Errorf("tile %q strip %q field %q: the type or origin tile of a value of key %q: %w",
				t.Name, strip.Name, c.Field.Name, name, ErrUndefined)
		}
	}
	t.store.cache.setDecoded(c, register)
	return Update{c, register}, nil
}

// CreateUpdate returns what DecodeCells would make of source, a cell of the same strip in another tile of the store. It reports
// false if the strip's tile does not define all of it.
func (s *Strip) CreateUpdate(source *Cell) (_ Update, isDefined bool) {
	var c *Cell
	// Two tiles mostly create the cells of their strip in the same order.
	if element := s.LocateCopy(source); element != nil {
		c = *element
	}
	if c == nil || c.Key != source.Key || c.isRemoved {
		key := unsafe.Slice(unsafe.StringData(source.Key), len(source.Key)) // Neither callee changes it.
		if c = s.FindCell(key); c == nil {
			field := s.Section.Local.FieldsByID[source.Field.ID]
			if field == nil {
				return Update{}, false
			}
			c = s.CreateCell(field, key)
			c.QueueIfGarbage() // The owner may drop the update, which leaves the cell empty.
		}
	}
	for entry := range source.register.Entries() {
		if !c.isDefined(entry) {
			return Update{}, false
		}
	}
	return Update{c, source.register}, true
}

// prefetchCells loads the next cells of d, which is a copy, into the processor's cache.
func prefetchCells(prefetcher *Prefetcher, strips map[topology.StripID]*Strip, d codec.Decoder) {
	for count := 0; count < prefetch.BatchSize && d.HasMore(); count++ {
		strip, key, _ := strips[topology.StripID(d.ReadFixed())], d.ReadBytes(), d.ReadBytes()
		if strip != nil {
			prefetcher.AddKey(strip, key)
		}
	}
	prefetcher.LoadCells()
}

func (c *Cell) isDefined(entry cell.Entry) bool {
	return (entry.Value.Kind <= cell.KindDeleted || entry.Value.Kind == c.Field.Type) &&
		(entry.Origin == c.Strip.Origin || entry.Origin == c.Strip.nextOrigin || entry.IsFloor() || c.Strip.FindOrigin(entry.Origin) != nil)
}
