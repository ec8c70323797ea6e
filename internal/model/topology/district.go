package topology

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// PrivatePrefix begins the name of a result of NewPrivateOverlap. No name in a topology has it.
const PrivatePrefix = "\x00"

// IsWide reports that the strip has more than two tiles.
func (s *Strip) IsWide() bool { return len(s.Members) > 2 }

// GetValueDefinition is LocalOverlap.Definition for one strip: equal cells are shown equally under equal results, at any of its tiles.
// Strip.Definition alone omits the fields' properties, such as the merge rule.
func (s *LocalStrip) GetValueDefinition() uint64 { return s.Definition + s.Tile.FieldVersion }

// NewPrivateOverlap returns an overlap without a neighbour, under which a watch follows a strip that no overlap of its tile carries.
func (s *LocalStrip) NewPrivateOverlap() *LocalOverlap {
	return &LocalOverlap{
		Name: PrivatePrefix + s.Name, Tile: s.Tile, Index: len(s.Tile.Overlaps) + s.Index,
		Definition: s.GetValueDefinition(), Strips: []*LocalStrip{s}, ToOverlap: []FieldMaps{nil},
	}
}

// IsPrivate reports that o is from NewPrivateOverlap.
func (o *LocalOverlap) IsPrivate() bool { return o.Index >= len(o.Tile.Overlaps) }

// Selection is what a watch takes from one overlap.
type Selection struct {
	// Delivered lists the strips whose cells the events have.
	Delivered []*LocalStrip
	// Covered lists the wide strips whose cells the watcher gets from another overlap.
	Covered []*LocalStrip
	// IsSource makes the overlap that other one, for the only strip of Delivered.
	IsSource bool
	// CoordinateTile is the one in whose coordinates the watcher gets the values of a source.
	CoordinateTile cell.TileID
}

// SelectDistrictPart returns what the tile contributes to a watch of the tiles for which isInDistrict holds, and of the strips for
// which isSelected does. An overlap within the district is left to its coordinator, so that each is reported once.
func (t *LocalTile) SelectDistrictPart(isInDistrict func(cell.TileID) bool, isSelected func(*LocalStrip) bool) ([]*LocalOverlap, []Selection) {
	var overlaps []*LocalOverlap
	var selections []Selection
	for _, overlap := range t.Overlaps {
		if !overlap.IsCoordinator && isInDistrict(overlap.NeighbourID) || !slices.ContainsFunc(overlap.Strips, isSelected) {
			continue
		}
		var selection Selection
		for _, strip := range overlap.Strips {
			switch {
			case !isSelected(strip):
			case strip.IsWide():
				selection.Covered = append(selection.Covered, strip)
			default:
				selection.Delivered = append(selection.Delivered, strip)
			}
		}
		overlaps, selections = append(overlaps, overlap), append(selections, selection)
	}
	for _, strip := range t.Strips {
		if len(strip.Overlaps) == 0 && isSelected(strip) {
			overlaps, selections = append(overlaps, strip.NewPrivateOverlap()), append(selections, Selection{Delivered: []*LocalStrip{strip}})
		}
	}
	return overlaps, selections
}

// ViewFrom returns a strip whose AppendSiblings gives values in the coordinates of Members[memberIndex]. It has no other use.
func (s *LocalStrip) ViewFrom(memberIndex int) *LocalStrip {
	member := &s.Members[memberIndex]
	return &LocalStrip{Strip: s.Strip, Tile: &LocalTile{ID: member.Tile, Name: member.Name}, MemberIndex: memberIndex}
}
