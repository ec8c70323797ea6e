package topology

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// DeciderSuccession describes the changes of a strip's deciding tile while the cluster had an exclusive field. It is the zero
// value if there was none, and so before version.Claims.
type DeciderSuccession struct {
	// TakeoverCount is the number of deciding tiles that have left, also before a restore.
	TakeoverCount uint64 `json:"takeover_count,omitzero"`
	// RestoredTile, unless "", decided in the cluster that was restored, and has the receipts. A restore makes all members equally old.
	RestoredTile string `json:"restored_tile,omitzero"`
	// AbandonmentGeneration is the latest generation that removed a member, in or after a takeover, with Succession.MayLoseClaims,
	// or the one that added the strip with that or Succession.FollowsAbandonment.
	AbandonmentGeneration uint64 `json:"abandonment_generation,omitzero"`
}

// FindDecider returns the member that commits the writes of exclusive fields: the first by name of those that joined first.
// No added member and no change of the overlaps displaces it, so it changes only through its own departure.
func (s *Strip) FindDecider() *Member {
	if restored := s.RestoredTile; restored != "" && s.FindMember(restored) != nil {
		return s.FindMember(restored)
	}
	decider := &s.Members[0]
	for index := range s.Members {
		if member := &s.Members[index]; compareDeciderOrder(member, decider) < 0 {
			decider = member
		}
	}
	return decider
}

func compareDeciderOrder(a, b *Member) int {
	return cmp.Or(cmp.Compare(a.JoinRevision, b.JoinRevision), cmp.Compare(a.Name, b.Name))
}

// HasExclusiveField reports whether one of fields is exclusive.
func HasExclusiveField(fields []*Field) bool {
	return slices.ContainsFunc(fields, func(field *Field) bool { return field.IsExclusive })
}

// deriveDeciderSuccession is for a step in which a member leaves.
func (s stripStep) deriveDeciderSuccession(generation uint64, mayLoseClaims bool) DeciderSuccession {
	strip := s.previous.GetStrip(s.name)
	succession := strip.DeciderSuccession
	if !s.isRemaining(strip.FindDecider().Name) && (succession != DeciderSuccession{} || HasExclusiveField(s.previous.Fields)) {
		succession.TakeoverCount, succession.RestoredTile = succession.TakeoverCount+1, ""
	}
	// Only the first deciding tile is known to hold every claim. A successor may still wait for those of any member that leaves.
	if mayLoseClaims && succession.TakeoverCount > 0 {
		succession.AbandonmentGeneration = generation
	}
	return succession
}

// restoreDeciders gives each strip of the target, in lineage, the deciding tile that it has in source.
func restoreDeciders(source *Topology, memberships RestoreMemberships, lineage *Lineage) {
	if !HasExclusiveField(source.Fields) {
		return
	}
	for id := range memberships.Source.listStrips() {
		saved := Strip{DeciderSuccession: source.Lineage.Strips[id].Decider}
		for _, name := range memberships.Source.ListMembers(id) {
			saved.Members = append(saved.Members, Member{Name: name, JoinRevision: source.Lineage.Strips[id].Joins[NewTileID(name)]})
		}
		succession, decider := DeciderSuccession{TakeoverCount: saved.TakeoverCount}, saved.FindDecider().Name
		if slices.ContainsFunc(memberships.Target.ListMembers(id), func(name string) bool { return name < decider }) {
			succession.RestoredTile = decider
		}
		if succession != (DeciderSuccession{}) {
			strip := lineage.Strips[id]
			strip.Decider = succession
			lineage.Strips[id] = strip
		}
	}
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
