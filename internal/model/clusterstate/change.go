package clusterstate

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Change is a checked successor of one document.
type Change struct {
	// BaseRevision is the Document.Revision that it replaces.
	BaseRevision uint64
	Document     *Document
	// Placements has each tile's definition and the placement that the file asks for, in order of Tile.
	Placements []Placement
	Nodes      map[topology.NodeID]bool
	addsFields bool
}

func newChange(next *topology.Topology, fieldVersion uint64) (*Change, error) {
	document, err := newDocument(next.File)
	if err != nil {
		return nil, err
	}
	document.FieldVersion = fieldVersion
	change := &Change{Document: document, Nodes: map[topology.NodeID]bool{}}
	for _, node := range next.Nodes {
		change.Nodes[node.ID] = true
	}
	add := func(route *topology.Route, definition uint64) {
		p := Placement{Tile: route.ID, Definition: definition}
		for _, node := range route.Replicas {
			p.Replicas = append(p.Replicas, node.ID)
		}
		change.Placements = append(change.Placements, p)
	}
	add(next.PlaceState(), 0)
	for _, tile := range next.DefineTiles(func(cell.TileID) bool { return true }, fieldVersion) {
		add(next.RoutesByID[tile.ID], tile.Definition)
	}
	slices.SortFunc(change.Placements, func(a, b Placement) int { return cmp.Compare(a.Tile, b.Tile) })
	return change, nil
}

// PrepareChange checks next against the state's topology. It returns no change if the difference has refusals.
// The state's own generation with equal content gives an empty difference, so that a command can be repeated.
func PrepareChange(state *State, next *topology.Topology, allowsDataLoss bool) (*Change, *topology.Difference, error) {
	current := state.Document
	previous, err := current.Compile()
	if err != nil {
		return nil, nil, err
	}
	difference := topology.Diff(previous, next, allowsDataLoss)
	if next.File.Generation == current.Generation && len(difference.Changes) == 0 && len(difference.Refusals) == 1 {
		return &Change{BaseRevision: current.Revision, Document: current}, &topology.Difference{}, nil
	}
	if len(difference.Refusals) > 0 {
		return nil, difference, nil
	}
	fieldVersion := current.FieldVersion
	if difference.ChangesFields {
		fieldVersion++
	}
	change, err := newChange(next, fieldVersion)
	if err != nil {
		return nil, nil, err
	}
	change.BaseRevision, change.addsFields = current.Revision, difference.AddsFields
	change.Document.FieldsRevision, change.Document.HasRemovals = current.FieldsRevision, current.HasRemovals || difference.DeletesData
	change.Document.JoinRevisions = findJoins(previous.ListMemberships(), next.ListMemberships(), current)
	return change, difference, nil
}

// findJoins returns the next Document.JoinRevisions, with 0 for the joins of this change. The tiles of a new strip are
// its founders and do not join, unless a revision has deleted data: their logs may then hold an earlier strip of that name.
func findJoins(previous, next map[topology.Membership]bool, current *Document) (joins map[topology.Membership]uint64) {
	remains := map[topology.StripID]bool{}
	for membership := range next {
		remains[membership.Strip] = remains[membership.Strip] || previous[membership]
	}
	joins = map[topology.Membership]uint64{}
	for membership := range next {
		if revision := current.JoinRevisions[membership]; revision != 0 || !previous[membership] && (remains[membership.Strip] || current.HasRemovals) {
			joins[membership] = revision
		}
	}
	return joins
}

// ApplyChange makes a revision from BeginRevision hold change. The tiles that remain keep their placement, which
// must name only nodes that remain.
func (s *State) ApplyChange(change *Change) {
	document, placements := *change.Document, slices.Clone(change.Placements)
	if document.Revision = s.Revision; change.addsFields {
		document.FieldsRevision = s.Revision
	}
	document.JoinRevisions = map[topology.Membership]uint64{}
	for membership, revision := range change.Document.JoinRevisions {
		document.JoinRevisions[membership] = cmp.Or(revision, s.Revision)
	}
	for index := range placements {
		p, old := &placements[index], s.Find(placements[index].Tile)
		definition := p.Definition
		if old == nil {
			p.Revision, p.DefinitionRevision, p.CreatedRevision, p.IsNew = s.Revision, s.Revision, s.Revision, true
			continue
		}
		if *p = *old; definition != old.Definition {
			p.Definition, p.Revision, p.DefinitionRevision = definition, s.Revision, s.Revision
		}
		if !change.Nodes[p.Goal] {
			p.Goal = 0
		}
	}
	s.Document, s.Placements, s.Retiring = &document, placements, nil
}
