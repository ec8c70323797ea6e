package topology

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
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

func hashTile(tile *LocalTile, fieldVersion uint64) uint64 {
	var encoded definition
	encoded.addNumber(fieldVersion)
	for _, strip := range tile.Strips {
		encoded.addNumber(strip.Definition)
	}
	for _, overlap := range tile.Overlaps {
		encoded.addNumber(overlap.Definition + overlap.OwnerEpochOffset)
	}
	return xxh3.Hash(encoded)
}
