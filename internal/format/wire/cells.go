package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ErrUndefined reports a well-formed cell whose strip, field, type or origin the topology lacks.
var ErrUndefined = errors.New("the topology does not define it ('sheaf topology diff OLD NEW' names what was removed)")

// DecodeCells prefetches prefetchCount cells at a time, unless fewer than minPrefetchBytes remain.
const (
	prefetchCount    = 64
	minPrefetchBytes = 1 << 10
)

// typicalCellBytes is the encoding of a cell with a short key and one integer.
const typicalCellBytes = 64

// AppendCell appends one cell, in the encoding that messages and records share.
//
//	| strip ID: 8 | key (field ID: 4, name): bytes | register: bytes |
func AppendCell(buffer []byte, c *section.Cell, register cell.Register) []byte {
	return AppendBytes(AppendBytes(appendFixed(buffer, c.Strip.ID), c.Key), register)
}

// EstimateCellSize returns the length of AppendCell's encoding of c, to within four bytes.
func EstimateCellSize(c *section.Cell) int { return 10 + len(c.Key) + len(c.Current().Register) }

// DecodeCells appends the cells in input to updates, and creates those that the tile lacks as empty
// cells. It checks each against the topology. The updates do not alias input.
func DecodeCells(updates []section.Update, local *topology.Local, tile *section.Tile, input []byte) ([]section.Update, error) {
	var strip *section.Strip
	var prefetcher section.Prefetcher
	updates = slices.Grow(updates, len(input)/typicalCellBytes)
	for d, index := (decoder{input: input}), 0; d.hasMore(); index++ {
		if index%prefetchCount == 0 && len(d.input) >= minPrefetchBytes {
			prefetchCells(&prefetcher, tile, d)
		}
		stripID, key, register := topology.StripID(d.readFixed()), d.readBytes(), cell.Register(d.readBytes())
		if d.err != nil || len(key) < section.FieldIDSize || register.Validate() != nil {
			return updates, ErrMalformed
		}
		name := key[section.FieldIDSize:]
		if strip == nil || strip.ID != stripID {
			if strip = tile.StripsByID[stripID]; strip == nil {
				return updates, fmt.Errorf("tile %q: the strip (ID %x) of key %q: %w", tile.Name, stripID, name, ErrUndefined)
			}
		}
		c := strip.FindCell(key)
		if c == nil {
			field := local.FieldsByID[topology.FieldID(binary.LittleEndian.Uint32(key))]
			if field == nil {
				return updates, fmt.Errorf("tile %q strip %q: the field of key %q: %w", tile.Name, strip.Name, name, ErrUndefined)
			}
			c = strip.CreateCell(field, key)
		}
		if !fitsTopology(c, register) {
			return updates, fmt.Errorf("tile %q strip %q field %q: the type or origin tile of a value of key %q: %w",
				tile.Name, strip.Name, c.Field.Name, name, ErrUndefined)
		}
		updates = append(updates, section.Update{Cell: c, Register: register})
	}
	return updates, nil
}

// prefetchCells loads the next cells of d, which is a copy, into the processor's cache.
func prefetchCells(prefetcher *section.Prefetcher, tile *section.Tile, d decoder) {
	for count := 0; count < prefetchCount && d.hasMore(); count++ {
		strip, key, _ := tile.StripsByID[topology.StripID(d.readFixed())], d.readBytes(), d.readBytes()
		if strip != nil {
			prefetcher.AddKey(strip, key)
		}
	}
	prefetcher.LoadCells()
}

func fitsTopology(c *section.Cell, register cell.Register) bool {
	for entry := range register.Entries() {
		if entry.Value.Kind > cell.KindDeleted && entry.Value.Kind != c.Field.Type {
			return false
		}
		if entry.Origin != c.Strip.Tile.ID && c.Strip.GetOriginName(entry.Origin) == "" {
			return false
		}
	}
	return true
}
