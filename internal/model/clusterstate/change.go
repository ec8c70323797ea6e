package clusterstate

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/indexed"
	"github.com/sarnhold-transit/sheafstore/internal/model/paged"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ownerEpochMargin is the number of owner epochs above State.MaxOwnerEpoch in which a tile may issue versions.
const ownerEpochMargin = 1 << 12

// MaxOwnerEpochStep keeps State.MaxOwnerEpoch from costing a revision for each failover.
const MaxOwnerEpochStep = ownerEpochMargin / 16

// Permissions lists the losses that the operator accepts.
type Permissions struct {
	// DeletesData permits the removal of tiles, strips and fields.
	DeletesData bool
	// AbandonsWrites lets the change go on without the tiles and replicas whose machines are declared lost.
	AbandonsWrites bool
}

// Change is a checked successor of one document.
type Change struct {
	// BaseRevision is the Document.Revision that it replaces.
	BaseRevision uint64
	Document     *Document
	// Placements has each tile's definition and the placement that the file asks for, in order of Tile.
	Placements []Placement
	Nodes      map[topology.NodeID]bool
	TileNames  map[string]bool
	// RemovedNames and AddedNames are those of the topology.Difference.
	RemovedNames, AddedNames topology.NamesByTile
	// Departure must be complete before the change is applied, unless AbandonsWrites is set.
	Departure      topology.Departure
	AbandonsWrites bool
	// DepartingStrips describes the strips of Departure if AbandonsWrites is set.
	DepartingStrips map[topology.StripID]topology.DepartingStrip
	// RemovedOffsets holds, for each coordinator of overlaps that the change removes, the highest of their owner epoch offsets.
	RemovedOffsets map[cell.TileID]uint64
	// ReversePatch is an argument of Document.WriteEarlierFile. It is nil unless Document is indexed and has a new generation.
	ReversePatch []byte
	addsFields   bool
	addedNodes   []topology.NodeID
	// addsLabels and labelLosses are those of the topology.Difference.
	addsLabels  bool
	labelLosses []topology.LabelLoss
}

// definitionBatchSize bounds the tiles that are defined at once, with about 100 kB each.
const definitionBatchSize = 500

// computeDefinitions returns the LocalTile.Definition of the tiles with names.
func (d *Document) computeDefinitions(names []string) (map[cell.TileID]uint64, error) {
	definitions := make(map[cell.TileID]uint64, len(names))
	for batch := range d.splitIntoBatches(names) {
		compiled, err := d.compileTiles(batch)
		if err != nil {
			return nil, err
		}
		compiled.HashTiles(definitions, batch, d.FieldVersion)
	}
	return definitions, nil
}

// splitIntoBatches makes only one for a document without an index, since each would compile the whole file.
func (d *Document) splitIntoBatches(names []string) iter.Seq[[]string] {
	if d.Indexed == nil {
		return slices.Chunk(names, max(len(names), 1))
	}
	return slices.Chunk(names, definitionBatchSize)
}

func listTileNames(file *topology.File) []string {
	names := make([]string, len(file.Tiles))
	for index, tile := range file.Tiles {
		names[index] = tile.Name
	}
	return names
}

// newWholeChange returns a change that defines every tile of next, a whole topology, anew.
func newWholeChange(next *topology.Topology, fieldVersion uint64, isIndexed bool) (*Change, error) {
	document, err := newDocument(next, isIndexed)
	if err != nil {
		return nil, err
	}
	document.FieldVersion = fieldVersion
	definitions := make(map[cell.TileID]uint64, len(next.Routes))
	next.HashTiles(definitions, listTileNames(next.File), fieldVersion)
	return newChange(document, next, definitions), nil
}

// newChange takes the nodes and routes of next.
func newChange(document *Document, next *topology.Topology, definitions map[cell.TileID]uint64) *Change {
	change := &Change{Document: document, Nodes: map[topology.NodeID]bool{}, TileNames: make(map[string]bool, len(next.Routes))}
	for _, node := range next.Nodes {
		change.Nodes[node.ID] = true
	}
	routes := []*topology.Route{next.PlaceState()}
	for index := range next.Routes {
		routes = append(routes, &next.Routes[index])
		change.TileNames[next.Routes[index].Tile] = true
	}
	slices.SortFunc(routes, func(a, b *topology.Route) int { return cmp.Compare(a.ID, b.ID) })
	change.Placements = make([]Placement, len(routes))
	for index, route := range routes {
		change.Placements[index] = Placement{Tile: route.ID, Definition: definitions[route.ID], Replicas: listNodeIDs(route.Replicas)}
	}
	return change
}

// newComparedChange defines only the tiles that the comparison affects. next is its Next with the lineage.
func newComparedChange(state *State, comparison *indexed.Comparison, next *topology.Topology, changesFields bool) (*Change, error) {
	successor, err := comparison.BuildSuccessor(next.Lineage)
	if err != nil {
		return nil, err
	}
	document := &Document{
		Generation: next.File.Generation, OverlapCount: uint64(comparison.OverlapCount), FieldVersion: state.Document.FieldVersion, Indexed: successor,
	}
	names := comparison.ListAffectedTiles()
	if changesFields {
		document.FieldVersion++
		names = listTileNames(next.File)
	}
	definitions, err := document.computeDefinitions(names)
	if invalid, isInvalid := errors.AsType[*topology.ValidationError](err); isInvalid {
		return nil, indexed.InvalidFileError{Cause: invalid}
	} else if err != nil {
		return nil, err
	}
	for placement := range state.Placements.Values() {
		if _, isAffected := definitions[placement.Tile]; !isAffected {
			definitions[placement.Tile] = placement.Definition
		}
	}
	change := newChange(document, next, definitions)
	if !state.ClusterVersion.Supports(version.IndexedTopology) {
		return change, document.convertToStreams()
	}
	change.ReversePatch = comparison.MakeReversePatch(successor)
	return change, nil
}

// PrepareChange is PrepareComparedChange for the file of next.
func PrepareChange(state *State, next *topology.Topology, permissions Permissions, now time.Time) (*Change, *topology.Difference, error) {
	var content bytes.Buffer
	if err := next.File.Write(&content); err != nil {
		return nil, nil, err
	}
	comparison, err := state.Document.Compare(topology.NewSource(content.Bytes()))
	if err != nil {
		return nil, nil, err
	}
	return PrepareComparedChange(state, comparison, permissions, now)
}

// PrepareComparedChange takes the result of state.Document.Compare. It returns no change if the difference has refusals.
// The state's own generation with equal content gives an empty difference, so that a command can be repeated.
func PrepareComparedChange(state *State, comparison *indexed.Comparison, permissions Permissions,
	now time.Time) (*Change, *topology.Difference, error) {
	current, previous := state.Document, comparison.Previous
	// The hash of a tile covers the offsets of its overlaps but not their names, so an added overlap needs an unused offset.
	succession := topology.Succession{
		Revision: current.Revision + 1, OwnerEpochOffset: current.OwnerEpochOffset + 1, Time: uint64(max(now.UnixMilli(), 1)),
		MayLoseClaims: permissions.AbandonsWrites, KeepsStoredIDs: state.ClusterVersion.Supports(version.FormerStoredIDs),
		KeepsClaimHolders:  state.ClusterVersion.Supports(version.ClaimHolders),
		KeepsTTLStarts:     state.ClusterVersion.Supports(version.TTLStarts),
		FollowsAbandonment: state.Losses.AbandonmentRevision > state.ClaimsReset.Revision,
		MaxRecreationFloor: state.findMaxRecreationFloor(),
	}
	next, departure, err := previous.DeriveSuccessor(comparison.Next, succession)
	if err != nil {
		return nil, nil, err
	}
	difference := topology.Diff(previous, next, permissions.DeletesData)
	if next.File.Generation == current.Generation && len(difference.Changes) == 0 && len(difference.Refusals) == 1 {
		return &Change{BaseRevision: current.Revision, Document: current}, &topology.Difference{}, nil
	}
	if err := checkPropertiesSupported(next.File, state.ClusterVersion); err != nil {
		difference.Refusals = slices.Insert(difference.Refusals, 0, err.Error())
	}
	if len(difference.Refusals) > 0 {
		return nil, difference, nil
	}
	change, err := newComparedChange(state, comparison, next, difference.ChangesFields)
	if err != nil {
		return nil, nil, err
	}
	change.BaseRevision, change.Document.FieldsRevision, change.Document.OwnerEpochOffset = current.Revision, current.FieldsRevision, succession.OwnerEpochOffset
	change.addedNodes = slices.DeleteFunc(listNodeIDs(next.Nodes), func(node topology.NodeID) bool { return previous.NodesByID[node] != nil })
	change.addsFields, change.Departure, change.AbandonsWrites = difference.AddsFields, departure, permissions.AbandonsWrites
	change.RemovedOffsets, change.RemovedNames, change.AddedNames = findRemovedOffsets(previous, next), difference.RemovedNames, difference.AddedNames
	change.addsLabels, change.labelLosses = difference.AddsLabels, difference.LabelLosses
	if permissions.AbandonsWrites {
		change.DepartingStrips = previous.IndexDepartingStrips(next, departure)
	}
	return change, difference, nil
}

func findRemovedOffsets(previous, next *topology.Topology) map[cell.TileID]uint64 {
	remains, offsets := map[string]bool{}, map[cell.TileID]uint64{}
	for _, overlap := range next.File.Overlaps {
		remains[overlap.Name] = true
	}
	for _, overlap := range previous.File.Overlaps {
		if coordinator := previous.RoutesByTile[overlap.Tiles[0]].ID; !remains[overlap.Name] {
			offsets[coordinator] = max(offsets[coordinator], previous.Lineage.GetOwnerEpochOffset(overlap.Name))
		}
	}
	return offsets
}

// RetireVersions follows ApplyChange. It puts the versions of later overlaps above those of a removed one, whose
// coordinator last reported owner epoch.
func (s *State) RetireVersions(ownerEpochOffset, ownerEpoch uint64) {
	s.Document.OwnerEpochOffset = max(s.Document.OwnerEpochOffset, ownerEpochOffset+max(ownerEpoch+ownerEpochMargin, s.GetOwnerEpochLimit()))
}

// GetOwnerEpochLimit returns the owner epoch from which a coordinator that holds s may issue no version, because RetireVersions
// would not cover it.
func (s *State) GetOwnerEpochLimit() uint64 { return s.MaxOwnerEpoch + ownerEpochMargin }

// ApplyChange makes a revision from BeginRevision hold change. The tiles that remain keep their placement, which
// must name only nodes that remain.
func (s *State) ApplyChange(change *Change) {
	// Edit changes the pages of s, but not which tiles they have.
	previous := *s
	document, placements := *change.Document, make([]*Placement, len(change.Placements))
	if document.Revision = s.Revision; change.addsFields {
		document.FieldsRevision = s.Revision
	}
	for index, next := range change.Placements {
		p := s.Find(next.Tile)
		if p == nil {
			p = new(next)
			p.Revision, p.DefinitionRevision, p.CreatedRevision, p.AttemptRevision, p.IsNew = s.Revision, s.Revision, s.Revision, s.Revision, true
		}
		if p.Definition != next.Definition {
			p = s.Edit(p.Tile)
			p.Definition, p.DefinitionRevision = next.Definition, s.Revision
		}
		if p.Goal != 0 && !change.Nodes[p.Goal] {
			p = s.Edit(p.Tile)
			p.Goal = 0
		}
		placements[index] = p
	}
	s.Document, s.Placements, s.NewNodes = &document, paged.NewList(placements), slices.Concat(s.NewNodes, change.addedNodes)
	if document.Indexed != nil {
		document.Indexed = document.Indexed.Stamp(previous.Document.Indexed, s.Revision)
		s.recordRemovals(&previous)
	}
	s.EndPreparation()
}

// IsPreparingChange reports that nodes are retiring or tiles are leaving strips for a topology that is not applied yet.
func (s *State) IsPreparingChange() bool { return len(s.Retiring) > 0 || s.DepartureRevision != 0 }

// EndPreparation makes a revision from BeginRevision prepare no change.
func (s *State) EndPreparation() {
	s.Retiring, s.Departure, s.DepartureRevision = nil, topology.Departure{}, 0
}

// SetDeparture makes a revision from BeginRevision begin departure, or end the present one if departure is empty.
func (s *State) SetDeparture(departure topology.Departure) {
	s.Departure, s.DepartureRevision = departure, 0
	for _, membership := range slices.Concat(departure.Leaving, departure.Sealing) {
		// Once the tile has committed a record with this DefinitionRevision, no node that lacks it can become its owner.
		s.Edit(membership.Tile).DefinitionRevision = s.Revision
		s.DepartureRevision = s.Revision
	}
}
