package topology

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// FindOrigin returns the present or former member whose writes have origin, or nil.
func (s *Strip) FindOrigin(origin cell.TileID) *Member {
	// Most strips have two members, and their map would cost three cache misses.
	for index := range min(len(s.Members), 2) {
		if s.Members[index].Origin == origin {
			return &s.Members[index]
		}
	}
	if index, isMember := s.MemberIndexes[origin]; isMember && s.Members[index].Origin == origin {
		return &s.Members[index]
	}
	return s.otherOrigins[origin]
}

// CountOrigins returns an upper bound of the number of present and former members.
func (s *Strip) CountOrigins() int { return len(s.Members) + len(s.otherOrigins) }

// IsFormer reports that the membership has ended. Only its Name, Origin and ToRoot are then set.
func (m *Member) IsFormer() bool { return m.Tile == 0 }

// HasFormerMembership reports that the tile, or a removed one with its name, has left the strip before its present membership.
func (s *LocalStrip) HasFormerMembership() bool {
	for _, member := range s.otherOrigins {
		if member.IsFormer() && member.Name == s.Tile.Name {
			return true
		}
	}
	return false
}

// computeTransport returns the map from the coordinates of m to those of target.
func (m *Member) computeTransport(target *Member, field *Field) sheaf.Map {
	return m.ToRoot.Get(field).Then(target.ToRoot.Get(field).Invert(field.Modulus), field.Modulus)
}

// AppendSiblings appends the live writes of register in this tile's coordinates. The first is the
// one that the field's merge rule shows, and the others are its conflicts.
func (s *LocalStrip) AppendSiblings(siblings []cell.Sibling, field *Field, register cell.Register) []cell.Sibling {
	start, own := len(siblings), s.GetMember()
	for entry := range register.Entries() {
		if !entry.IsLive() {
			continue
		}
		sibling := cell.Sibling{Timestamp: entry.Timestamp, Origin: s.Tile.Name, Value: entry.Value}
		sibling.ObservedAtMs, sibling.IsExpired = entry.ObservedAtMs, entry.IsExpired
		if entry.Origin != own.Origin {
			origin := s.FindOrigin(entry.Origin)
			sibling.Origin, sibling.Value = origin.Name, s.ImportValue(origin, field, entry.Value)
		}
		siblings = append(siblings, sibling)
	}
	switch {
	case len(siblings) <= start+1:
	case field.SupersedesOwn:
		slices.SortFunc(siblings[start:], field.Merge.CompareReadings)
	default:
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
	neighbour := strip.Members[strip.MemberIndexes[o.NeighbourID]].computeTransport(strip.GetMember(), field).Then(own, field.Modulus)
	if o.IsCoordinator {
		return sheaf.Restriction{own, neighbour}
	}
	return sheaf.Restriction{neighbour, own}
}
