package topology

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// GetOriginName returns the name of the member tile with the given ID, or "" if there is none.
func (s *Strip) GetOriginName(origin cell.TileID) string {
	if index, isMember := s.MemberIndexes[origin]; isMember {
		return s.Members[index].Name
	}
	return ""
}

// AppendSiblings appends the live writes of register in this tile's coordinates. The first is the
// one that the field's merge rule shows, and the others are its conflicts.
func (s *LocalStrip) AppendSiblings(siblings []cell.Sibling, field *Field, register cell.Register) []cell.Sibling {
	start := len(siblings)
	for entry := range register.Entries() {
		if !entry.IsLive() {
			continue
		}
		sibling := cell.Sibling{Timestamp: entry.Timestamp, Origin: s.Tile.Name, Value: entry.Value}
		if entry.Origin != s.Tile.ID {
			origin := &s.Members[s.MemberIndexes[entry.Origin]]
			sibling.Origin = origin.Name
			if entry.Value.Kind == cell.KindInteger {
				fromRoot := s.Members[s.MemberIndex].ToRoot.Get(field).Invert(field.Modulus)
				transport := origin.ToRoot.Get(field).Then(fromRoot, field.Modulus)
				sibling.Value = cell.NewInteger(transport.Apply(entry.Value.Integer(), field.Modulus))
			}
		}
		siblings = append(siblings, sibling)
	}
	if len(siblings) > start+1 {
		slices.SortFunc(siblings[start:], field.Merge.Compare)
	}
	return siblings
}

// Restrict maps a value of one of the overlap's strips from the tile's coordinates to the overlap's.
func (o *LocalOverlap) Restrict(strip *LocalStrip, field *Field, value cell.Value) cell.Value {
	if value.Kind != cell.KindInteger {
		return value
	}
	position, _ := slices.BinarySearchFunc(o.Strips, strip, func(a, b *LocalStrip) int { return a.Index - b.Index })
	restriction := o.ToOverlap[position].Get(field)
	return cell.NewInteger(restriction.Apply(value.Integer(), field.Modulus))
}

// GetRestriction returns the maps of both tiles for o.Strips[stripIndex], the coordinator's first. The
// neighbour's follows from this side's, because the maps close around every loop.
func (o *LocalOverlap) GetRestriction(stripIndex int, field *Field) sheaf.Restriction {
	strip, own := o.Strips[stripIndex], o.ToOverlap[stripIndex].Get(field)
	fromRoot := strip.Members[strip.MemberIndex].ToRoot.Get(field).Invert(field.Modulus)
	neighbour := strip.Members[strip.MemberIndexes[o.NeighbourID]].ToRoot.Get(field).Then(fromRoot, field.Modulus).Then(own, field.Modulus)
	if o.IsCoordinator {
		return sheaf.Restriction{own, neighbour}
	}
	return sheaf.Restriction{neighbour, own}
}
