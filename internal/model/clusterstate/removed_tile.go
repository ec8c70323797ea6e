package clusterstate

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// RemovedTile is a tile that two of its former replicas may still serve, because they have not learned of its removal.
type RemovedTile struct {
	Name string
	// Revision removed it. Holders lists the replicas that have not shown a controller that they have stored that revision,
	// and each that was the only voter besides one of those.
	Revision uint64
	Holders  []topology.NodeID
	// PairedHolders lists those of Holders that have stored the revision.
	PairedHolders []topology.NodeID
}

// HoldsRemovedTile reports whether node is among the holders of any of RemovedTiles.
func (s *State) HoldsRemovedTile(node topology.NodeID) bool {
	return slices.ContainsFunc(s.RemovedTiles, func(tile RemovedTile) bool { return slices.Contains(tile.Holders, node) })
}

// RemovedNames lists strips or fields that a tile may still serve with an outdated definition.
type RemovedNames struct {
	// Tile is a name or topology.AllTiles.
	Tile string
	// Revision removed them. Hashes holds the HashName of each.
	Revision uint64
	Hashes   []uint64
}

// HasUnknownNames reports that the entry stands for whatever an earlier stored format has removed, up to Revision.
func (r *RemovedNames) HasUnknownNames() bool { return len(r.Hashes) == 0 }

// HashName hashes an entry of a topology.NamesByTile. The result is part of the stored format.
func HashName(description string) uint64 { return xxh3.HashString(description) }

// removedNamesPrefix begins no tile's name.
const removedNamesPrefix = "\x00"

// appendRemovals appends a part of a delta, which is absent if it has no entry and isLast:
//
//	| count: v | (Name: bytes, Revision: v, count: v, Holders: 8 ..., count: v, PairedHolders: 8 ...) ... |
//	| (removedNamesPrefix and Tile: bytes, Revision: v, count: v, Hashes: 8 ...) ... |
//
// Stored formats before 5 lack PairedHolders.
func appendRemovals(buffer []byte, tiles []RemovedTile, names []RemovedNames, isLast bool) []byte {
	if count := len(tiles) + len(names); count > 0 || !isLast {
		buffer = codec.AppendVarints(buffer, uint64(count))
	}
	for _, tile := range tiles {
		buffer = appendNodes(codec.AppendVarints(codec.AppendBytes(buffer, tile.Name), tile.Revision), tile.Holders)
		buffer = appendNodes(buffer, tile.PairedHolders)
	}
	for _, entry := range names {
		buffer = codec.AppendVarints(codec.AppendBytes(buffer, removedNamesPrefix+entry.Tile), entry.Revision, uint64(len(entry.Hashes)))
		for _, hash := range entry.Hashes {
			buffer = codec.AppendFixed(buffer, hash)
		}
	}
	return buffer
}

func readRemovals(d *deltaDecoder) (tiles []RemovedTile, names []RemovedNames) {
	if len(d.Input) == 0 {
		return nil, nil
	}
	for range d.ReadCount(3) {
		name, isNames := strings.CutPrefix(string(d.ReadBytes()), removedNamesPrefix)
		if !isNames {
			tile := RemovedTile{Name: name, Revision: d.ReadVarint(), Holders: readNodes(d)}
			if d.isFormat5 {
				tile.PairedHolders = readNodes(d)
			}
			tiles = append(tiles, tile)
			continue
		}
		entry := RemovedNames{Tile: name, Revision: d.ReadVarint()}
		for range d.ReadCount(8) {
			entry.Hashes = append(entry.Hashes, d.ReadFixed())
		}
		names = append(names, entry)
	}
	return tiles, names
}
