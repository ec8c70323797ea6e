package topology

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// definition is an unambiguous encoding of what two tiles must have in common. Nodes of different
// builds compare its hash, so the encoding is part of the peer protocol.
type definition []byte

func (d *definition) addNumber(number uint64) { *d = binary.AppendUvarint(*d, number) }

func (d *definition) addText(text string) {
	d.addNumber(uint64(len(text)))
	*d = append(*d, text...)
}

func (d *definition) addMaps(maps FieldMaps) {
	d.addNumber(uint64(len(maps)))
	for _, restriction := range maps {
		d.addNumber(uint64(restriction.field))
		scale := int64(1)
		if restriction.Reversed {
			scale = -1
		}
		*d = binary.AppendVarint(binary.AppendVarint(*d, scale), restriction.Offset)
	}
}

func hashStrip(strip *Strip) uint64 {
	var encoded definition
	encoded.addText(strip.Name)
	for _, member := range strip.Members {
		encoded.addText(member.Name)
		encoded.addMaps(member.ToRoot)
		encoded.addNumber(uint64(member.Parent + 1))
		// A strip without a lineage keeps the hash that stored format 2 holds for it.
		if member.Tile != NewTileID(member.Name) || member.StoredID != NewStripID(strip.Name) {
			encoded.addNumber(uint64(member.Tile))
			encoded.addNumber(uint64(member.StoredID))
		}
	}
	for _, origin := range slices.Sorted(maps.Keys(strip.otherOrigins)) {
		encoded.addNumber(uint64(origin))
		encoded.addMaps(strip.otherOrigins[origin].ToRoot)
	}
	return xxh3.Hash(encoded)
}

// sharedStrip is one strip of an overlap, with the restriction maps of both sides.
type sharedStrip struct {
	*Strip
	toOverlap [2]FieldMaps
}

func hashOverlap(tiles []string, strips []sharedStrip) uint64 {
	var encoded definition
	encoded.addText(tiles[0])
	encoded.addText(tiles[1])
	for _, strip := range strips {
		encoded.addNumber(strip.Definition)
		encoded.addMaps(strip.toOverlap[0])
		encoded.addMaps(strip.toOverlap[1])
	}
	return xxh3.Hash(encoded)
}

// namedHash is the term of a strip or an overlap in the hash of a tile.
type namedHash struct {
	name string
	hash uint64
}

// tileHasher collects the terms of one tile in any order. A strip may be added once for each of its overlaps.
type tileHasher struct{ strips, overlaps []namedHash }

func (h *tileHasher) addStrip(strip *Strip) {
	h.strips = append(h.strips, namedHash{strip.Name, strip.Definition})
}

// addOverlap takes the LocalOverlap.Definition.
func (h *tileHasher) addOverlap(name string, definition, ownerEpochOffset uint64) {
	h.overlaps = append(h.overlaps, namedHash{name, definition + ownerEpochOffset})
}

func (h *tileHasher) computeHash(fieldVersion uint64) uint64 {
	var encoded definition
	encoded.addNumber(fieldVersion)
	for _, terms := range [][]namedHash{h.strips, h.overlaps} {
		slices.SortFunc(terms, func(a, b namedHash) int { return strings.Compare(a.name, b.name) })
		for _, term := range slices.Compact(terms) {
			encoded.addNumber(term.hash)
		}
	}
	return xxh3.Hash(encoded)
}

func hashTile(tile *LocalTile, fieldVersion uint64) uint64 {
	var hasher tileHasher
	for _, strip := range tile.Strips {
		hasher.addStrip(strip.Strip)
	}
	for _, overlap := range tile.Overlaps {
		hasher.addOverlap(overlap.Name, overlap.Definition, overlap.OwnerEpochOffset)
	}
	return hasher.computeHash(fieldVersion)
}

// HashTiles adds the LocalTile.Definition of the tiles with names to definitions. Unlike DefineNamedTiles, it visits each overlap once
// for both sides, and keeps only the strips of several overlaps.
func (t *Topology) HashTiles(definitions map[cell.TileID]uint64, names []string, fieldVersion uint64) {
	hashers := make([]*tileHasher, len(t.File.Tiles))
	for _, name := range names {
		index, _ := t.tileIndexes.find(name)
		hashers[index] = new(tileHasher)
		for _, strip := range t.File.Tiles[index].PrivateStrips {
			hashers[index].addStrip(t.getTransientStrip(strip))
		}
	}
	for index, tileIndexes := range t.overlapTiles {
		sides := slices.DeleteFunc([]*tileHasher{hashers[tileIndexes[0]], hashers[tileIndexes[1]]}, func(h *tileHasher) bool { return h == nil })
		if len(sides) == 0 {
			continue
		}
		spec := &t.File.Overlaps[index]
		strips := t.collectSharedStrips(spec, t.getTransientStrip)
		hash := hashOverlap(spec.Tiles, strips) + fieldVersion
		for _, hasher := range sides {
			hasher.addOverlap(spec.Name, hash, t.Lineage.GetOwnerEpochOffset(spec.Name))
			for _, strip := range strips {
				hasher.addStrip(strip.Strip)
			}
		}
	}
	for index, hasher := range hashers {
		if hasher != nil {
			definitions[t.RoutesByTile[t.File.Tiles[index].Name].ID] = hasher.computeHash(fieldVersion)
		}
	}
}
