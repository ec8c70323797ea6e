package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Topology is a valid topology. It is immutable and safe for concurrent use, and its slices are in
// name order. The Local values made from one Topology share its nodes, routes and fields.
type Topology struct {
	// File is the source, which must not be modified.
	File *File
	// Lineage is the zero value unless the topology comes from a cluster state.
	Lineage Lineage

	Nodes        []*Peer
	NodesByID    map[NodeID]*Peer
	NodesByName  map[string]*Peer
	Routes       []Route
	RoutesByTile map[string]*Route
	RoutesByID   map[cell.TileID]*Route
	Fields       []*Field
	FieldsByID   map[FieldID]*Field
	FieldsByName map[string]*Field

	// part is nil if File is whole.
	part *Part
	// tileIndexes and overlapTiles hold indexes into File.Tiles.
	tileIndexes  nameIndex[cell.TileID]
	overlapTiles [][2]int
	strips       map[StripID]*stripRecord
	// undeclaredNodes and undeclaredNodesByTile hold the names that replaceUndeclaredNodes has taken out of File.
	undeclaredNodes       map[string]bool
	undeclaredNodesByTile map[string]string
	// ignoredBackupCount counts the backups that ignoreColocatedBackups has taken out of File.
	ignoredBackupCount int
}

// Compile validates file and indexes it. An invalid file gives a *ValidationError with every problem.
func Compile(file *File) (*Topology, error) {
	v := newValidator(file)
	v.checkStrips(v.reportOpenLoops)
	return v.finish()
}

// LoadTopology reads, parses and compiles the topology file at path.
func LoadTopology(path string) (*Topology, error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	compiled, err := ParseTopology(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return compiled, nil
}

// ParseTopology parses and compiles the content of a topology file.
func ParseTopology(data []byte) (*Topology, error) {
	if err := checkTextLimits(data); err != nil {
		return nil, err
	}
	file, err := Parse(data)
	if invalid, isInvalid := errors.AsType[*ValidationError](err); isInvalid && invalid.knownProperties != nil {
		// An unknown property does not hide the file's other errors.
		v := newValidator(invalid.knownProperties)
		v.checkStrips(v.reportOpenLoops)
		var problems problemList
		for _, problem := range slices.Concat(invalid.Problems, v.problems.listed) {
			problems.appendProblem(problem)
		}
		return nil, problems.asError()
	}
	if err != nil {
		return nil, err
	}
	if err := file.checkLimits(); err != nil {
		return nil, err
	}
	// Compile accepts any generation, because it also reads what a cluster has stored.
	if file.Generation > maxFileGeneration {
		var problems problemList
		problems.add(entry{}, ".generation", "generation is %d, expected at most 2^63, so that later generations remain", file.Generation)
		return nil, problems.asError()
	}
	return Compile(file)
}

// newValidator runs the checks that look at one entry at a time.
func newValidator(file *File) *validator {
	v := &validator{Topology: &Topology{
		File:   file,
		strips: make(map[StripID]*stripRecord, len(file.Tiles)+len(file.Overlaps)),
	}}
	v.checkEntries()
	return v
}

func (v *validator) checkEntries() {
	v.checkHeader()
	v.replaceUndeclaredNodes()
	v.ignoreColocatedBackups()
	v.checkNodes()
	v.checkSites()
	v.checkFields()
	v.checkTiles()
	v.checkOverlaps()
	v.buildFields()
}

func (v *validator) finish() (*Topology, error) {
	if err := v.problems.asError(); err != nil {
		return nil, err
	}
	v.buildNodes()
	v.buildRoutes()
	return v.Topology, nil
}

func (t *Topology) buildFields() {
	t.FieldsByID = make(map[FieldID]*Field, len(t.File.Fields))
	t.FieldsByName = make(map[string]*Field, len(t.File.Fields))
	for _, spec := range t.File.Fields {
		nameID := NewFieldID(spec.Name)
		field := &Field{ID: deriveID(nameID, t.Lineage.Fields[nameID]), Name: spec.Name, Type: fieldTypes[spec.Type], Merge: mergeRules[spec.Merge], ResidualUnit: 1}
		field.SupersedesOwn, field.Tolerance, field.TTL = spec.Supersedes == SupersedesOwn, spec.Tolerance, spec.getTTL()
		field.IsExclusive, field.Revision = spec.isExclusive(), t.Lineage.Fields[nameID]
		field.TTLStartMs = t.Lineage.TTLStarts[nameID]
		if spec.Modulus != nil {
			field.Modulus = *spec.Modulus
		}
		if spec.ResidualUnit != nil {
			field.ResidualUnit = *spec.ResidualUnit
		}
		t.Fields = append(t.Fields, field)
		t.FieldsByID[field.ID], t.FieldsByName[field.Name] = field, field
	}
	slices.SortFunc(t.Fields, func(a, b *Field) int { return cmp.Compare(a.Name, b.Name) })
}

func (t *Topology) buildNodes() {
	t.NodesByID = make(map[NodeID]*Peer, len(t.File.Nodes))
	t.NodesByName = make(map[string]*Peer, len(t.File.Nodes))
	t.Nodes = make([]*Peer, len(t.File.Nodes))
	hasSites := t.File.hasSites()
	for index, spec := range t.File.Nodes {
		node := &Peer{ID: NewNodeID(spec.Name), Name: spec.Name, Machine: spec.Machine, PeerAddress: spec.PeerAddress, ClientAddress: spec.ClientAddress}
		if hasSites {
			node.Site = spec.Site
		}
		t.Nodes[index], t.NodesByID[node.ID], t.NodesByName[node.Name] = node, node, node
	}
	placed := *t.File
	if slices.ContainsFunc(placed.Nodes, func(spec NodeSpec) bool { return len(spec.Backups) < BackupCount }) {
		placed.Nodes = slices.Clone(placed.Nodes)
		fillBackups(&placed, t.listTilePairs(), nil)
	}
	for index, spec := range placed.Nodes {
		for _, name := range spec.Backups[:min(len(spec.Backups), BackupCount)] {
			t.Nodes[index].Backups = append(t.Nodes[index].Backups, t.NodesByName[name])
		}
	}
	slices.SortFunc(t.Nodes, func(a, b *Peer) int { return cmp.Compare(a.Name, b.Name) })
}

func (t *Topology) buildRoutes() {
	// Sorting the routes themselves would take most of the time in which a node installs a generation.
	tiles, order := t.File.Tiles, make([]int, len(t.File.Tiles))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(tiles[a].Name, tiles[b].Name) })
	t.Routes = make([]Route, len(tiles))
	ranks := make([]int, len(tiles))
	for rank, index := range order {
		ranks[index] = rank
		tile := &tiles[index]
		node, revision := t.NodesByName[tile.Node], t.Lineage.Tiles[NewTileID(tile.Name)]
		t.Routes[rank] = Route{
			ID: deriveID(NewTileID(tile.Name), revision), Tile: tile.Name, IdentityRevision: revision, MayReuseID: revision == 0 && t.Lineage.HasFormat2Removals,
			Node: node, Replicas: slices.Concat([]*Peer{node}, node.Backups), Location: tile.Location, Labels: tile.Labels,
		}
		if tile.Pinned {
			t.Routes[rank].PinnedNode = node.ID
		}
	}
	for index, name := range listSecondBackups(t.File) {
		t.Routes[ranks[index]].Replicas[BackupCount] = t.NodesByName[name]
	}
	t.RoutesByTile, t.RoutesByID = make(map[string]*Route, len(t.Routes)), make(map[cell.TileID]*Route, len(t.Routes))
	for index := range t.Routes {
		route := &t.Routes[index]
		t.RoutesByTile[route.Tile], t.RoutesByID[route.ID] = route, route
	}
}
