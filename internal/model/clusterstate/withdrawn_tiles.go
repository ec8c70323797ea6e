package clusterstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

// MaxWithdrawnTileCount limits State.WithdrawnTiles. It keeps those that were added last, so a full list shows whether it may lack one.
const MaxWithdrawnTileCount = 1024

// WithdrawnTile is a tile that one apply has added and a later one has removed. A consumer of changes that was stopped in between has
// no cursor by which a stream could report that removal.
type WithdrawnTile struct {
	Name                             string
	CreatedRevision, RemovedRevision uint64
	// Labels holds those of its last labels by which a token selected tiles, or is nil.
	Labels map[string]string
}

// AddWithdrawnTiles makes a revision from BeginRevision list tiles, which may have any labels.
func (s *State) AddWithdrawnTiles(tiles []WithdrawnTile) {
	if len(tiles) == 0 || !s.ClusterVersion.Supports(version.CursorRevisions) {
		return
	}
	isSelected := map[access.Label]bool{}
	for _, token := range s.Tokens.List() {
		for _, label := range cmp.Or(token.Scope, new(access.Scope)).Labels {
			isSelected[label] = true
		}
	}
	merged := slices.Clone(s.WithdrawnTiles)
	for _, tile := range tiles {
		tile.Labels = maps.Clone(tile.Labels)
		maps.DeleteFunc(tile.Labels, func(key, value string) bool { return !isSelected[access.Label{Key: key, Value: value}] })
		if len(tile.Labels) == 0 {
			tile.Labels = nil
		}
		merged = append(merged, tile)
	}
	s.WithdrawnTiles = trimWithdrawnTiles(merged)
}

func trimWithdrawnTiles(tiles []WithdrawnTile) []WithdrawnTile {
	slices.SortFunc(tiles, func(a, b WithdrawnTile) int {
		return cmp.Or(cmp.Compare(a.CreatedRevision, b.CreatedRevision), cmp.Compare(a.Name, b.Name))
	})
	return slices.Clone(tiles[max(len(tiles)-MaxWithdrawnTileCount, 0):])
}

// The section of a delta, if tiles were withdrawn after From. It holds only those:
//
//	| count: v | (Name: bytes | CreatedRevision: v | RemovedRevision: v | count: v | (key, value: bytes) ...) ... |
const withdrawnTilesTag SectionTag = 38

func init() {
	stateSections.registerIncremental(withdrawnTilesTag, appendWithdrawnTiles, readWithdrawnTiles)
}

func appendWithdrawnTiles(buffer []byte, s *State, from uint64) []byte {
	var tiles []WithdrawnTile
	for _, tile := range s.WithdrawnTiles {
		if tile.RemovedRevision > from {
			tiles = append(tiles, tile)
		}
	}
	if len(tiles) == 0 {
		return buffer
	}
	buffer = codec.AppendVarints(buffer, uint64(len(tiles)))
	for _, tile := range tiles {
		buffer = codec.AppendVarints(codec.AppendBytes(buffer, tile.Name), tile.CreatedRevision, tile.RemovedRevision, uint64(len(tile.Labels)))
		for _, key := range slices.Sorted(maps.Keys(tile.Labels)) {
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, key), tile.Labels[key])
		}
	}
	return buffer
}

// readWithdrawnTiles finds in s.WithdrawnTiles those of the state to which the delta is applied, which may be later than from.
func readWithdrawnTiles(d *codec.Decoder, s *State, from uint64) {
	tiles := slices.DeleteFunc(slices.Clone(s.WithdrawnTiles), func(tile WithdrawnTile) bool { return tile.RemovedRevision > from })
	for range d.ReadCount(4) {
		tile := WithdrawnTile{Name: string(d.ReadBytes()), CreatedRevision: d.ReadVarint(), RemovedRevision: d.ReadVarint()}
		for range d.ReadCount(2) {
			if tile.Labels == nil {
				tile.Labels = map[string]string{}
			}
			key := string(d.ReadBytes())
			tile.Labels[key] = string(d.ReadBytes())
		}
		tiles = append(tiles, tile)
	}
	s.WithdrawnTiles = trimWithdrawnTiles(tiles)
}
