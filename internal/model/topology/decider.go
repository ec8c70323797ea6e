package topology

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// DeciderSuccession describes the changes of a strip's deciding tile while the cluster had an exclusive field. It is the zero
// value if there was none, and so before version.Claims.
type DeciderSuccession struct {
	// TakeoverGeneration has removed the previous deciding tile.
	TakeoverGeneration uint64 `json:"takeover_generation,omitzero"`
	// AbandonmentGeneration is the latest such generation with Succession.MayLoseClaims.
	AbandonmentGeneration uint64 `json:"abandonment_generation,omitzero"`
}

// FindDecider returns the member that commits the writes of exclusive fields: the first by name of those that joined first.
// No added member and no change of the overlaps displaces it, so it changes only through its own departure.
func (s *Strip) FindDecider() *Member {
	decider := &s.Members[0]
	for index := range s.Members {
		if member := &s.Members[index]; cmp.Or(cmp.Compare(member.JoinRevision, decider.JoinRevision), cmp.Compare(member.Name, decider.Name)) < 0 {
			decider = member
		}
	}
	return decider
}

// HasExclusiveField reports whether one of fields is exclusive.
func HasExclusiveField(fields []*Field) bool {
	return slices.ContainsFunc(fields, func(field *Field) bool { return field.IsExclusive })
}

func (s stripStep) deriveDeciderSuccession(generation uint64, mayLoseClaims bool) DeciderSuccession {
	strip := s.previous.GetStrip(s.name)
	succession := strip.DeciderSuccession
	if !HasExclusiveField(s.previous.Fields) || s.isRemaining(strip.FindDecider().Name) {
		return succession
	}
	succession.TakeoverGeneration = generation
	if mayLoseClaims {
		succession.AbandonmentGeneration = generation
	}
	return succession
}

// FindMember returns the present member with a name, or nil.
func (s *Strip) FindMember(name string) *Member {
	if index := slices.IndexFunc(s.Members, func(member Member) bool { return member.Name == name }); index >= 0 {
		return &s.Members[index]
	}
	return nil
}

// ImportValue maps a value from the coordinates of source, a member of the strip, to those of this tile.
func (s *LocalStrip) ImportValue(source *Member, field *Field, value cell.Value) cell.Value {
	if value.Kind != cell.KindInteger {
		return value
	}
	return cell.NewInteger(source.computeTransport(s.GetMember(), field).Apply(value.Integer(), field.Modulus))
}
