package topology

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// A restore loads the cells of one cluster, the source, into another, the target. The two share only names: the IDs of each
// depend on the revisions that created them. The target keeps its file, and gets a lineage in which
//
//   - every tile is new, with a revision above all that either cluster has used. No log, session or origin of either applies to it;
//   - every tile has founded its strips, since all members get the same cells;
//   - the source's former members keep their origins, names and maps, which their cells still need;
//   - the versions of every overlap begin above those of both clusters.

// ListMissingDefinitions describes what t, the target, lacks of the source's fields and tiles or defines otherwise.
// A restore would drop or misread data unless this and ListMissingOverlaps are empty. t may define more, and may have other nodes.
// Both topologies may be outlines, and memberships are those of t.
func (t *Topology) ListMissingDefinitions(source *Topology, memberships *Memberships) (problems []string) {
	addProblem := func(format string, arguments ...any) { problems = append(problems, fmt.Sprintf(format, arguments...)) }
	for _, expected := range source.Fields {
		switch actual := t.FieldsByName[expected.Name]; {
		case actual == nil:
			addProblem("field %q is missing", expected.Name)
		case actual.Type != expected.Type:
			addProblem("field %q has another type", expected.Name)
		case actual.Modulus != expected.Modulus:
			addProblem("field %q has modulus %d, expected %d", expected.Name, actual.Modulus, expected.Modulus)
		case actual.Merge != expected.Merge:
			addProblem("field %q has another merge rule", expected.Name)
		case actual.SupersedesOwn != expected.SupersedesOwn:
			addProblem(`field %q has another "supersedes"`, expected.Name)
		case actual.IsExclusive != expected.IsExclusive:
			addProblem(`field %q has another "exclusive"`, expected.Name)
		}
	}
	for _, tile := range source.File.Tiles {
		if t.RoutesByTile[tile.Name] == nil {
			addProblem("tile %q is missing", tile.Name)
			continue
		}
		for _, strip := range tile.PrivateStrips {
			if !memberships.hasMember(NewStripID(strip), tile.Name) {
				addProblem("tile %q lacks strip %q", tile.Name, strip)
			}
		}
	}
	return problems
}

// ListMissingOverlaps describes what actual, of the target, lacks of the overlaps expected, whose topology has fields.
func ListMissingOverlaps(expected, actual []OverlapSpec, fields []*Field) (problems []string) {
	overlaps := make(map[string]*OverlapSpec, len(actual))
	for index := range actual {
		overlaps[actual[index].Name] = &actual[index]
	}
	for index := range expected {
		if problem := compareRestoredOverlap(&expected[index], overlaps[expected[index].Name], fields); problem != "" {
			problems = append(problems, fmt.Sprintf("overlap %q %s", expected[index].Name, problem))
		}
	}
	return problems
}

// compareRestoredOverlap returns "" if actual, which may be nil, carries the strips of expected with the same maps.
func compareRestoredOverlap(expected, actual *OverlapSpec, fields []*Field) string {
	if actual == nil {
		return "is missing"
	}
	if !slices.Equal(actual.Tiles, expected.Tiles) {
		return fmt.Sprintf("joins the tiles %q, expected %q", actual.Tiles, expected.Tiles)
	}
	actualStrips := indexStripSpecs(actual)
	for _, expectedStrip := range expected.Strips {
		actualStrip := actualStrips[expectedStrip.Name]
		if actualStrip == nil {
			return fmt.Sprintf("lacks strip %q", expectedStrip.Name)
		}
		for _, field := range fields {
			actualMaps, expectedMaps := actualStrip.GetRestriction(field), expectedStrip.GetRestriction(field)
			if actualMaps != expectedMaps {
				return fmt.Sprintf("has the maps %v and %v for field %q of strip %q, expected %v and %v",
					actualMaps[0], actualMaps[1], field.Name, expectedStrip.Name, expectedMaps[0], expectedMaps[1])
			}
		}
	}
	return ""
}

// RestoreMemberships holds those of both topologies, which a restore has only as outlines, without strips.
type RestoreMemberships struct{ Source, Target *Memberships }

// DeriveRestoredLineage returns the lineage with which t takes the cells of source. ListMissingDefinitions must be empty.
// revisionOffset is the new Lineage.RevisionOffset, and succession has a Revision without it, as for DeriveSuccessor.
func (t *Topology) DeriveRestoredLineage(source *Topology, memberships RestoreMemberships, succession Succession,
	revisionOffset uint64) Lineage {
	lineage := t.Lineage
	succession.Revision += revisionOffset
	lineage.RevisionOffset = revisionOffset
	lineage.MinOwnerEpochOffset = succession.OwnerEpochOffset
	lineage.OwnerEpochOffsets = nil
	lineage.Tiles = make(map[cell.TileID]uint64, len(t.Routes))
	for name := range t.RoutesByTile {
		lineage.Tiles[NewTileID(name)] = succession.Revision
	}
	lineage.Strips = map[StripID]StripLineage{}
	for id, strip := range t.Lineage.Strips {
		if strip.Revision != 0 {
			lineage.Strips[id] = StripLineage{Revision: strip.Revision}
		}
	}
	for id, strip := range source.Lineage.Strips {
		if len(strip.FormerMembers) > 0 {
			lineage.Strips[id] = StripLineage{
				Revision: lineage.Strips[id].Revision, FormerMembers: t.convertFormerMembers(source, strip.FormerMembers),
			}
		}
	}
	restoreDeciders(source, memberships, &lineage)
	// The receipts of the source's producers refer to the rest.
	lineage.RemovedOrigins = source.Lineage.RemovedOrigins
	lineage.ReuseTimes = source.deriveReuseTimes(t, source.Lineage.UnknownRemovals != nil, succession.MaxRecreationFloor)
	// A start of the target says nothing about the age of the source's values, and would keep them fresh beyond their TTL.
	// A TTL that the source lacked counts from the restore, as it would from an apply.
	lineage.TTLStarts = source.deriveTTLStarts(t, succession)
	lineage.Format3Names = source.Lineage.deriveFormat3Names()
	lineage.UnknownRemovals = nil
	if removals := source.Lineage.UnknownRemovals; removals != nil {
		lineage.UnknownRemovals = &UnknownRemovals{Revision: succession.Revision + 1, Time: removals.Time}
	}
	return lineage
}

// convertFormerMembers returns former members of source with the field IDs of t.
func (t *Topology) convertFormerMembers(source *Topology, members []FormerMember) []FormerMember {
	converted := slices.Clone(members)
	for index, member := range members {
		converted[index].ToAnchor = map[FieldID]sheaf.Map{}
		for id, toAnchor := range member.ToAnchor {
			if field := source.FieldsByID[id]; field != nil {
				converted[index].ToAnchor[t.FieldsByName[field.Name].ID] = toAnchor
			}
		}
	}
	return converted
}

// CheckRestoredLineage refuses a lineage that DeriveRestoredLineage cannot have returned for t and a Succession with revision.
func (t *Topology) CheckRestoredLineage(lineage Lineage, revision uint64, memberships *Memberships) error {
	if lineage.RevisionOffset < t.Lineage.RevisionOffset || lineage.RevisionOffset > maxRevisionOffset {
		return fmt.Errorf("the revision offset is %d, expected %d to %d",
			lineage.RevisionOffset, t.Lineage.RevisionOffset, maxRevisionOffset)
	}
	if !maps.Equal(lineage.Fields, t.Lineage.Fields) {
		return errors.New("it changes the IDs of the fields")
	}
	for name := range t.RoutesByTile {
		if actual, expected := lineage.Tiles[NewTileID(name)], revision+lineage.RevisionOffset; actual != expected {
			return fmt.Errorf("tile %q has revision %d, expected %d", name, actual, expected)
		}
	}
	return memberships.CheckAnchors(lineage)
}

// maxRevisionOffset keeps a tile's revision within the 7 bytes that a session has for it.
const maxRevisionOffset = 1 << 54

// GetOwnerEpochOffset returns the LocalOverlap.OwnerEpochOffset of the named overlap.
func (l *Lineage) GetOwnerEpochOffset(overlap string) uint64 {
	return cmp.Or(l.OwnerEpochOffsets[NewOverlapID(overlap)], l.MinOwnerEpochOffset)
}

// ListStripsByTile returns the names of each tile's strips, in order.
func (t *Topology) ListStripsByTile() map[string][]string {
	stripsByTile := make(map[string][]string, len(t.Routes))
	strips := t.indexTileStrips()
	for tile := range t.RoutesByTile {
		stripsByTile[tile] = slices.Sorted(maps.Keys(strips[tile]))
	}
	return stripsByTile
}

// IndexOrigins returns the name of the tile for each origin that a cell or a receipt may have.
func (t *Topology) IndexOrigins() map[cell.TileID]string {
	names := t.indexOriginNames()
	if names == nil {
		names = map[cell.TileID]string{}
	}
	for name, route := range t.RoutesByTile {
		names[route.ID] = name
	}
	return names
}
