package clusterstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// MaxWithdrawnTileCount limits each list of Withdrawals. A list keeps those that entered last, so a full one shows whether it may lack one.
const MaxWithdrawnTileCount = 1024

// Withdrawals records the tiles that have left the scope of a stream of changes. A consumer that was stopped from before such a tile
// entered has no cursor by which a stream could report that.
type Withdrawals struct {
	// Removed holds the tiles that one apply has added and a later one has removed. Unlabelled holds those that have lost a label by
	// which a token selected tiles, also by their removal. Both are in order of EntryRevision.
	Removed, Unlabelled []WithdrawnTile
	// LabelGainRevision is the last revision at which an existing tile gained any label.
	LabelGainRevision uint64
}

// WithdrawnTile is a tile that entered a scope at EntryRevision or earlier, and left it at ExitRevision.
type WithdrawnTile struct {
	Name                        string
	EntryRevision, ExitRevision uint64
	// Labels holds the lost labels, and is nil in Withdrawals.Removed.
	Labels map[string]string
}

// RecordWithdrawals follows ApplyChange. previous is the state before it, and removedNames has the names of the tiles that it removes.
func (s *State) RecordWithdrawals(previous *State, change *Change, removedNames map[cell.TileID]string) {
	if !s.ClusterVersion.Supports(version.CursorRevisions) {
		return
	}
	var removed, unlabelled []WithdrawnTile
	for tile, name := range removedNames {
		if revision := previous.Find(tile).CreatedRevision; revision != 0 {
			removed = append(removed, WithdrawnTile{Name: name, EntryRevision: revision, ExitRevision: s.Revision})
		}
	}
	isSelected := map[access.Label]bool{}
	for _, token := range s.Tokens.List() {
		for _, label := range cmp.Or(token.Scope, new(access.Scope)).Labels {
			isSelected[label] = true
		}
	}
	w := &s.Withdrawals
	for _, loss := range change.labelLosses {
		labels := maps.Clone(loss.Labels)
		maps.DeleteFunc(labels, func(key, value string) bool { return !isSelected[access.Label{Key: key, Value: value}] })
		if len(labels) > 0 {
			// A gain before the finalization is not recorded, and the cursors of that time have revision 0.
			revision := max(previous.Find(loss.ID).CreatedRevision, w.LabelGainRevision, 1)
			unlabelled = append(unlabelled, WithdrawnTile{Name: loss.Tile, EntryRevision: revision, ExitRevision: s.Revision, Labels: labels})
		}
	}
	w.Removed, w.Unlabelled = mergeWithdrawnTiles(w.Removed, removed), mergeWithdrawnTiles(w.Unlabelled, unlabelled)
	if change.addsLabels {
		w.LabelGainRevision = s.Revision
	}
}

// MayLackWithdrawnTile reports that tiles, a list of Withdrawals, may have dropped one that entered after revision.
func MayLackWithdrawnTile(tiles []WithdrawnTile, revision uint64) bool {
	return len(tiles) == MaxWithdrawnTileCount && tiles[0].EntryRevision > revision
}

// mergeWithdrawnTiles changes neither argument.
func mergeWithdrawnTiles(tiles, added []WithdrawnTile) []WithdrawnTile {
	if len(added) == 0 {
		return tiles
	}
	merged := slices.Concat(tiles, added)
	slices.SortFunc(merged, func(a, b WithdrawnTile) int {
		return cmp.Or(cmp.Compare(a.EntryRevision, b.EntryRevision), cmp.Compare(a.ExitRevision, b.ExitRevision), cmp.Compare(a.Name, b.Name))
	})
	return slices.Clone(merged[max(len(merged)-MaxWithdrawnTileCount, 0):])
}

// The section of a delta, if Withdrawals has changed after From. Each list holds only the tiles that have left since:
//
//	| LabelGainRevision: v | Removed: list | Unlabelled: list |
//	list: | count: v | (Name: bytes | EntryRevision: v | ExitRevision: v | count: v | (key, value: bytes) ...) ... |
const withdrawnTilesTag SectionTag = 38

func init() {
	stateSections.registerIncremental(withdrawnTilesTag, appendWithdrawals, readWithdrawals)
}

// splitWithdrawnTiles returns the tiles that left up to revision, and the later ones.
func splitWithdrawnTiles(tiles []WithdrawnTile, revision uint64) (earlier, later []WithdrawnTile) {
	for _, tile := range tiles {
		if tile.ExitRevision > revision {
			later = append(later, tile)
		} else {
			earlier = append(earlier, tile)
		}
	}
	return earlier, later
}

func appendWithdrawals(buffer []byte, s *State, from uint64) []byte {
	_, removed := splitWithdrawnTiles(s.Withdrawals.Removed, from)
	_, unlabelled := splitWithdrawnTiles(s.Withdrawals.Unlabelled, from)
	if len(removed)+len(unlabelled) == 0 && s.Withdrawals.LabelGainRevision <= from {
		return buffer
	}
	return appendWithdrawnTiles(appendWithdrawnTiles(codec.AppendVarints(buffer, s.Withdrawals.LabelGainRevision), removed), unlabelled)
}

func appendWithdrawnTiles(buffer []byte, tiles []WithdrawnTile) []byte {
	buffer = codec.AppendVarints(buffer, uint64(len(tiles)))
	for _, tile := range tiles {
		buffer = codec.AppendVarints(codec.AppendBytes(buffer, tile.Name), tile.EntryRevision, tile.ExitRevision, uint64(len(tile.Labels)))
		for _, key := range slices.Sorted(maps.Keys(tile.Labels)) {
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, key), tile.Labels[key])
		}
	}
	return buffer
}

// readWithdrawals finds in s.Withdrawals those of the state to which the delta is applied, which may be later than from.
func readWithdrawals(d *codec.Decoder, s *State, from uint64) {
	s.Withdrawals.LabelGainRevision = d.ReadVarint()
	for _, tiles := range []*[]WithdrawnTile{&s.Withdrawals.Removed, &s.Withdrawals.Unlabelled} {
		earlier, _ := splitWithdrawnTiles(*tiles, from)
		*tiles = mergeWithdrawnTiles(earlier, readWithdrawnTiles(d))
	}
}

func readWithdrawnTiles(d *codec.Decoder) (tiles []WithdrawnTile) {
	for range d.ReadCount(4) {
		tile := WithdrawnTile{Name: string(d.ReadBytes()), EntryRevision: d.ReadVarint(), ExitRevision: d.ReadVarint()}
		for range d.ReadCount(2) {
			if tile.Labels == nil {
				tile.Labels = map[string]string{}
			}
			key := string(d.ReadBytes())
			tile.Labels[key] = string(d.ReadBytes())
		}
		tiles = append(tiles, tile)
	}
	return tiles
}
