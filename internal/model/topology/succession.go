package topology

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// Succession holds the parameters with which a generation follows another.
type Succession struct {
	// Revision identifies what the generation creates. It must exceed that of every earlier succession.
	Revision uint64
	// OwnerEpochOffset is that of the overlaps which it adds.
	OwnerEpochOffset uint64
	// Time is the wall clock in Unix milliseconds.
	Time uint64
	// MaxRecreationFloor is the highest floor of issue times that the recreated log of a present tile has, or 0.
	MaxRecreationFloor uint64
	// MayLoseClaims reports that the generation may go on without a complete Departure.
	MayLoseClaims bool
	// FollowsAbandonment reports that a generation has gone on without a lost tile since the claims were last reset.
	FollowsAbandonment bool
	// KeepsStoredIDs reports that the cluster version supports FormerMember.StoredID.
	KeepsStoredIDs bool
	// KeepsTTLStarts reports that it supports Lineage.TTLStarts.
	KeepsTTLStarts bool
	// KeepsClaimHolders reports that it supports StripLineage.ClaimHolders.
	KeepsClaimHolders bool
}

// WholeTile is the strip of a Membership with which a controller of cluster version 5 asks a tile that it removes for the
// highest issue time of its producers. No Departure of DeriveSuccessor has it.
const WholeTile StripID = 0

// Departure lists, in order, the memberships that must prepare a generation before it is applied.
type Departure struct {
	// Leaving lists the members that leave a strip which remains. Each stops its writes and passes on its cells.
	Leaving []Membership
	// Sealing lists the members that stay and lose a neighbour. Each commits all cells that it has from that neighbour.
	Sealing []Membership
}

// IsEmpty reports that the generation needs no preparation.
func (d Departure) IsEmpty() bool { return len(d.Leaving)+len(d.Sealing) == 0 }

// Compare orders memberships by tile.
func (m Membership) Compare(other Membership) int {
	return cmp.Or(cmp.Compare(m.Tile, other.Tile), cmp.Compare(m.Strip, other.Strip))
}

// IsIn reports whether an ordered list has m.
func (m Membership) IsIn(memberships []Membership) bool {
	_, isFound := slices.BinarySearchFunc(memberships, m, Membership.Compare)
	return isFound
}

// inheritEntry gives next the entry that previous has for key if the name was in use, and added otherwise.
func inheritEntry[Key comparable](next, previous map[Key]uint64, key Key, wasInUse bool, added uint64) {
	if wasInUse {
		added = previous[key]
	}
	if added != 0 {
		next[key] = added
	}
}

// DeriveSuccessor returns next with the lineage that it has after t. A strip remains if one of its members does.
func (t *Topology) DeriveSuccessor(next *Topology, succession Succession) (*Topology, Departure, error) {
	succession.Revision += t.Lineage.RevisionOffset
	lineage := Lineage{
		MinOwnerEpochOffset: t.Lineage.MinOwnerEpochOffset, RevisionOffset: t.Lineage.RevisionOffset,
		Tiles: map[cell.TileID]uint64{}, Fields: map[FieldID]uint64{}, Strips: map[StripID]StripLineage{}, OwnerEpochOffsets: map[OverlapID]uint64{},
		Format2Revision: t.Lineage.Format2Revision, HasFormat2Removals: t.Lineage.HasFormat2Removals,
		Format3Names: t.Lineage.deriveFormat3Names(), ChangeHistory: t.deriveChangeHistory(next.File), UnknownRemovals: t.Lineage.deriveUnknownRemovals(succession),
	}
	t.inheritIgnoredLineage(&lineage)
	lineage.ReuseTimes = t.deriveReuseTimes(next, lineage.UnknownRemovals != nil, succession.MaxRecreationFloor)
	for name := range next.RoutesByTile {
		inheritEntry(lineage.Tiles, t.Lineage.Tiles, NewTileID(name), t.RoutesByTile[name] != nil, succession.Revision)
	}
	for name := range next.FieldsByName {
		inheritEntry(lineage.Fields, t.Lineage.Fields, NewFieldID(name), t.FieldsByName[name] != nil, succession.Revision)
	}
	lineage.TTLStarts = t.deriveTTLStarts(next, succession)
	overlaps := t.indexOverlaps()
	for _, overlap := range next.File.Overlaps {
		inheritEntry(lineage.OwnerEpochOffsets, t.Lineage.OwnerEpochOffsets, NewOverlapID(overlap.Name), overlaps[overlap.Name] != nil, succession.OwnerEpochOffset)
	}
	// No lineage is kept of a removed strip, whose claims are still held, and any new strip may be its replacement.
	mayReplaceAbandonedStrip := (succession.MayLoseClaims || succession.FollowsAbandonment) && HasExclusiveField(t.Fields)
	var departure Departure
	for id, record := range next.strips {
		if step := newStripStep(t, next, record.name); step.hasRemainingMember() {
			lineage.Strips[id] = step.deriveLineage(succession, next.File.Generation)
			step.addDeparture(&departure)
		} else {
			added := StripLineage{Revision: succession.Revision}
			if mayReplaceAbandonedStrip {
				added.Decider.AbandonmentGeneration = next.File.Generation
			}
			lineage.Strips[id] = added
		}
	}
	slices.SortFunc(departure.Leaving, Membership.Compare)
	slices.SortFunc(departure.Sealing, Membership.Compare)
	successor, err := next.WithLineage(lineage)
	if err == nil {
		successor.Lineage.RemovedOrigins = t.deriveRemovedOrigins(successor)
	}
	return successor, departure, err
}

// listNeighbours returns the names of each member's neighbours on the named strip, by the member's name.
func (t *Topology) listNeighbours(strip string) map[string][]string {
	record, neighbours := t.strips[NewStripID(strip)], map[string][]string{}
	if record == nil || record.name != strip {
		return nil
	}
	if record.privateTile >= 0 {
		neighbours[t.File.Tiles[record.privateTile].Name] = nil
	}
	for _, listing := range record.listings {
		tiles := t.File.Overlaps[listing.Overlap].Tiles
		neighbours[tiles[0]], neighbours[tiles[1]] = append(neighbours[tiles[0]], tiles[1]), append(neighbours[tiles[1]], tiles[0])
	}
	return neighbours
}

// stripStep is one strip's name in two consecutive generations.
type stripStep struct {
	previous *Topology
	name     string
	// before and after are results of listNeighbours.
	before, after map[string][]string
}

func newStripStep(previous, next *Topology, name string) stripStep {
	return stripStep{previous, name, previous.listNeighbours(name), next.listNeighbours(name)}
}

func (s stripStep) isRemaining(tile string) bool {
	_, wasMember := s.before[tile]
	_, isMember := s.after[tile]
	return wasMember && isMember
}

func (s stripStep) hasRemainingMember() bool {
	for tile := range s.before {
		if s.isRemaining(tile) {
			return true
		}
	}
	return false
}

func (s stripStep) deriveLineage(succession Succession, generation uint64) StripLineage {
	lineage := s.previous.Lineage.Strips[NewStripID(s.name)]
	lineage.FoundersRevision = lineage.getFoundersRevision(len(s.before))
	joins := map[cell.TileID]uint64{}
	for tile := range s.after {
		inheritEntry(joins, lineage.Joins, NewTileID(tile), s.isRemaining(tile), succession.Revision)
	}
	anchors := s.findAnchors()
	if lineage.Joins = joins; len(anchors) == 0 {
		return lineage
	}
	lineage.Decider = s.deriveDeciderSuccession(generation, succession.MayLoseClaims)
	lineage.ClaimHolders = s.deriveClaimHolders(lineage.Decider, succession)
	lineage.FormerMembers = s.listFormerMembers(lineage.FormerMembers, anchors, succession.KeepsStoredIDs)
	return lineage
}

// findAnchors returns the nearest remaining member of each one that leaves.
func (s stripStep) findAnchors() map[string]string {
	anchors := map[string]string{}
	queue := slices.DeleteFunc(slices.Sorted(maps.Keys(s.before)), func(tile string) bool { return !s.isRemaining(tile) })
	for ; len(queue) > 0; queue = queue[1:] {
		for _, neighbour := range s.before[queue[0]] {
			if !s.isRemaining(neighbour) && anchors[neighbour] == "" {
				anchors[neighbour], queue = cmp.Or(anchors[queue[0]], queue[0]), append(queue, neighbour)
			}
		}
	}
	return anchors
}

// listFormerMembers adds the members that leave to earlier, and gives each a remaining anchor.
func (s stripStep) listFormerMembers(earlier []FormerMember, anchors map[string]string, keepsStoredIDs bool) []FormerMember {
	strip, formerMembers := s.previous.GetStrip(s.name), slices.Clone(earlier)
	for _, member := range strip.Members {
		if !s.isRemaining(member.Name) {
			formerMembers = append(formerMembers, FormerMember{Origin: member.Origin, Name: member.Name, Anchor: member.Name})
			if keepsStoredIDs && member.StoredID != strip.ID {
				formerMembers[len(formerMembers)-1].StoredID = member.StoredID
			}
		}
	}
	for index := range formerMembers {
		former := &formerMembers[index]
		former.Anchor, former.ToAnchor = cmp.Or(anchors[former.Anchor], former.Anchor), map[FieldID]sheaf.Map{}
		anchor := &strip.Members[strip.MemberIndexes[s.previous.RoutesByTile[former.Anchor].ID]]
		for _, field := range s.previous.Fields {
			if transport := strip.FindOrigin(former.Origin).computeTransport(anchor, field); transport != (sheaf.Map{}) {
				former.ToAnchor[field.ID] = transport
			}
		}
	}
	return formerMembers
}

func (s stripStep) addDeparture(departure *Departure) {
	id := deriveID(NewStripID(s.name), s.previous.Lineage.Strips[NewStripID(s.name)].Revision)
	for tile, neighbours := range s.before {
		membership := Membership{s.previous.RoutesByTile[tile].ID, id}
		if !s.isRemaining(tile) {
			departure.Leaving = append(departure.Leaving, membership)
		} else if slices.ContainsFunc(neighbours, func(neighbour string) bool { return !slices.Contains(s.after[tile], neighbour) }) {
			departure.Sealing = append(departure.Sealing, membership)
		}
	}
}
