package topology

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// Lineage is what a topology owes to its earlier generations. A tile, a strip, a field and a tile's membership of a
// strip are each identified by a name and the revision that created them, so nothing that was stored or sent for one
// applies to a successor with the same name. The zero value is that of a first generation, whose IDs are the hashes
// of its names.
//
// The keys of all maps are the hashes of names, and an absent key means 0. The JSON encoding is part of the stored format.
type Lineage struct {
	Tiles  map[cell.TileID]uint64   `json:"tiles,omitempty"`
	Fields map[FieldID]uint64       `json:"fields,omitempty"`
	Strips map[StripID]StripLineage `json:"strips,omitempty"`
	// TTLStarts holds the Succession.Time at which each field that had no TTL got one. It needs version.TTLStarts.
	TTLStarts map[FieldID]uint64 `json:"ttl_starts,omitempty"`
	// OwnerEpochOffsets holds each LocalOverlap.OwnerEpochOffset, which tells an overlap from its predecessors.
	OwnerEpochOffsets map[OverlapID]uint64 `json:"tenure_offsets,omitempty"`
	// MinOwnerEpochOffset is that of an overlap without an entry, and RevisionOffset is added to each Succession.Revision.
	// Both are 0 unless a snapshot was restored; see restore.go.
	MinOwnerEpochOffset uint64 `json:"min_owner_epoch_offset,omitzero"`
	RevisionOffset      uint64 `json:"revision_offset,omitzero"`
	// ReuseTimes has an entry for each tile that has or may have been removed. It holds the LocalTile.ReuseTime of its latest successor.
	ReuseTimes map[cell.TileID]uint64 `json:"reuse_times,omitempty"`
	// RemovedOrigins holds the latest ones, the oldest first.
	RemovedOrigins []RemovedOrigin `json:"removed_origins,omitempty"`
	// ChangeHistory affects no identity. It is nil in a first generation.
	ChangeHistory *ChangeHistory `json:"change_history,omitzero"`
	// Format2Revision is the last revision whose topology stored format 2 applied. A membership that began at or
	// before it keeps the IDs of its tile and its strip.
	Format2Revision uint64 `json:"format_2_revision,omitzero"`
	// HasFormat2Removals reports that stored format 2 has deleted data, so that a removed tile may have had the ID of a present one.
	HasFormat2Removals bool `json:"has_format_2_removals,omitzero"`
	// Format3Names is nil until stored format 5 has applied a generation.
	Format3Names *NameRevisions `json:"format_3_names,omitzero"`
	// UnknownRemovals is nil unless both an earlier stored format and format 5 have applied a generation.
	UnknownRemovals *UnknownRemovals `json:"unknown_removals,omitzero"`
}

// StripLineage is the lineage of one strip.
type StripLineage struct {
	Revision uint64 `json:"revision,omitzero"`
	// Joins holds the revision that added each member to the existing strip.
	Joins map[cell.TileID]uint64 `json:"joins,omitempty"`
	// FoundersRevision is the highest entry of Joins that counts as Member.IsFounder.
	FoundersRevision uint64            `json:"founders_revision,omitzero"`
	FormerMembers    []FormerMember    `json:"former_members,omitempty"`
	Decider          DeciderSuccession `json:"decider,omitzero"`
	// ClaimHolders is Strip.ClaimHolders. It needs version.ClaimHolders.
	ClaimHolders []string `json:"claim_holders,omitempty"`
}

// getFoundersRevision allows for stored format 2, in which every member of a strip could have joined it.
func (l *StripLineage) getFoundersRevision(memberCount int) uint64 {
	if len(l.Joins) == memberCount && len(l.FormerMembers) == 0 {
		return slices.Min(slices.Collect(maps.Values(l.Joins)))
	}
	return l.FoundersRevision
}

// FormerMember is a membership that has ended. Its writes stay in the strip, in its own coordinates.
type FormerMember struct {
	Origin cell.TileID `json:"origin"`
	Name   string      `json:"name"`
	// StoredID is that of the Member, unless that was the strip's ID or the membership ended without version.FormerStoredIDs.
	StoredID StripID `json:"stored_id,omitzero"`
	// ToAnchor maps its coordinates to those of Anchor, the nearest member that stayed. A later calibration therefore
	// moves its values with those of Anchor. The keys are Field.ID.
	Anchor   string                `json:"anchor"`
	ToAnchor map[FieldID]sheaf.Map `json:"to_anchor,omitempty"`
}

// Continues reports that t, a later definition of the tile of strip, still has that membership of it.
func (t *LocalTile) Continues(strip *LocalStrip) bool {
	successor := t.StripsByName[strip.Name]
	return successor != nil && successor.ID == strip.ID && successor.GetMember().Origin == strip.GetMember().Origin
}

// deriveID returns the ID of what revision has created, given the ID that revision 0 would have. Logs store the result,
// so this function must never change.
func deriveID[ID ~uint32 | ~uint64](id ID, revision uint64) ID {
	if revision == 0 {
		return id
	}
	return max(ID(xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(id)), revision)), 1)
}

// WithLineage returns the same file with the identities of lineage, which must not be modified afterwards.
func (t *Topology) WithLineage(lineage Lineage) (*Topology, error) {
	bound := *t
	bound.Lineage, bound.Fields, bound.strips = lineage, nil, make(map[StripID]*stripRecord, len(t.strips))
	for id, record := range t.strips {
		bound.strips[id] = &stripRecord{name: record.name, privateTile: record.privateTile, listings: record.listings}
	}
	bound.buildFields()
	bound.buildRoutes()
	for _, field := range bound.Fields {
		if other := bound.FieldsByID[field.ID]; other != field {
			return nil, fmt.Errorf("field %q has the same ID as field %q; rename the newer of the two", field.Name, other.Name)
		}
	}
	return &bound, nil
}

// applyLineage gives a strip whose members have their tiles and maps its identities and its former members.
func (t *Topology) applyLineage(strip *Strip) {
	nameID := NewStripID(strip.Name)
	lineage := t.Lineage.Strips[nameID]
	strip.ID = t.Lineage.GetStripID(nameID)
	strip.DeciderSuccession, strip.ClaimHolders = lineage.Decider, lineage.ClaimHolders
	foundersRevision := lineage.getFoundersRevision(len(strip.Members))
	for index := range strip.Members {
		member := &strip.Members[index]
		member.JoinRevision = lineage.Joins[NewTileID(member.Name)]
		member.Origin, member.StoredID, member.IsFounder = member.Tile, strip.ID, member.JoinRevision <= foundersRevision
		if revision := t.Lineage.getMembershipRevision(nameID, member.Name); revision != 0 {
			member.Origin, member.StoredID = deriveID(member.Tile, revision), deriveID(strip.ID, revision)
			strip.addOrigin(member)
		}
	}
	for _, former := range lineage.FormerMembers {
		member, anchor := &Member{Origin: former.Origin, Name: former.Name}, &strip.Members[strip.MemberIndexes[t.RoutesByTile[former.Anchor].ID]]
		for _, field := range t.Fields {
			member.ToRoot = member.ToRoot.Add(field, former.ToAnchor[field.ID].Then(anchor.ToRoot.Get(field), field.Modulus))
		}
		strip.addOrigin(member)
	}
}

func (s *Strip) addOrigin(member *Member) {
	if s.otherOrigins == nil {
		s.otherOrigins = map[cell.TileID]*Member{}
	}
	s.otherOrigins[member.Origin] = member
}
