package bench

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// model is the whole topology as a linked graph. Its slices are in name order, so a plan does not
// depend on the order of the file.
type model struct {
	cluster     Cluster
	fields      []*topology.Field
	nodes       []*node
	tiles       []*tile
	tilesByName map[string]*tile
	nodesByName map[string]*node
	overlaps    []*overlap
	strips      []*strip
}

type node struct {
	name, machine, site, address string
	// firstTile is nil for a node that only serves as a backup.
	firstTile *tile
}

type tile struct {
	index    int32
	name     string
	node     *node
	location [2]float64
}

type overlap struct {
	index  int
	name   string
	tiles  [2]*tile
	strips []*strip
	// specs is parallel to strips.
	specs []topology.StripSpec
}

type strip struct {
	index    int
	name     string
	members  []*member
	overlaps []*overlap
}

// member is one of the tiles that share a strip.
type member struct {
	tile   *tile
	toRoot topology.FieldMaps
}

// listWritableFields omits the exclusive fields, whose writes may share no request with others and go to another tile.
func listWritableFields(compiled *topology.Topology) []*topology.Field {
	return slices.DeleteFunc(slices.Clone(compiled.Fields), func(field *topology.Field) bool { return field.IsExclusive })
}

func newModel(compiled *topology.Topology) *model {
	file := compiled.File
	m := &model{fields: listWritableFields(compiled), tilesByName: map[string]*tile{}, nodesByName: map[string]*node{}}
	machines := map[string]bool{}
	for _, peer := range compiled.Nodes {
		m.nodesByName[peer.Name] = &node{name: peer.Name, machine: peer.Machine, site: peer.Site, address: peer.ClientAddress}
		m.nodes, machines[peer.Machine] = append(m.nodes, m.nodesByName[peer.Name]), true
	}
	for index, route := range compiled.Routes {
		t := &tile{index: int32(index), name: route.Tile, node: m.nodesByName[route.Node.Name]}
		copy(t.location[:], route.Location)
		t.node.firstTile = cmp.Or(t.node.firstTile, t)
		m.tiles, m.tilesByName[t.name] = append(m.tiles, t), t
	}

	stripsByName := map[string]*strip{}
	addStrip := func(name string) *strip {
		if stripsByName[name] == nil {
			s := &strip{name: name}
			for _, definition := range compiled.GetStrip(name).Members {
				s.members = append(s.members, &member{tile: m.tilesByName[definition.Name], toRoot: definition.ToRoot})
			}
			m.strips, stripsByName[name] = append(m.strips, s), s
		}
		return stripsByName[name]
	}
	for _, spec := range file.Tiles {
		for _, name := range spec.PrivateStrips {
			addStrip(name)
		}
	}
	specs := slices.SortedFunc(slices.Values(file.Overlaps), func(a, b topology.OverlapSpec) int { return cmp.Compare(a.Name, b.Name) })
	for index, spec := range specs {
		o := &overlap{index: index, name: spec.Name, tiles: [2]*tile{m.tilesByName[spec.Tiles[0]], m.tilesByName[spec.Tiles[1]]}, specs: spec.Strips}
		for _, listed := range spec.Strips {
			s := addStrip(listed.Name)
			o.strips, s.overlaps = append(o.strips, s), append(s.overlaps, o)
		}
		m.overlaps = append(m.overlaps, o)
	}
	slices.SortFunc(m.strips, func(a, b *strip) int { return cmp.Compare(a.name, b.name) })
	for index, s := range m.strips {
		s.index = index
	}
	m.cluster = Cluster{
		ID: file.ClusterID, TileCount: len(m.tiles), OverlapCount: len(m.overlaps), StripCount: len(m.strips),
		NodeCount: len(m.nodes), MachineCount: len(machines),
	}
	return m
}

// isIn reports whether domain names the node's machine or site.
func (n *node) isIn(domain string) bool {
	return n.machine == domain || n.site == domain && domain != ""
}

func (m *model) listNodeNames(domain string) (names []string) {
	for _, n := range m.nodes {
		if n.isIn(domain) {
			names = append(names, n.name)
		}
	}
	return names
}

func (s *strip) getMember(t *tile) *member {
	return s.members[slices.IndexFunc(s.members, func(m *member) bool { return m.tile == t })]
}

// computeDistances returns the number of overlaps of s between source and each member.
func (s *strip) computeDistances(source *tile) map[*tile]int {
	neighbours := map[*tile][]*tile{}
	for _, o := range s.overlaps {
		for index, t := range o.tiles {
			neighbours[t] = append(neighbours[t], o.tiles[1-index])
		}
	}
	distances := map[*tile]int{source: 0}
	for queue := []*tile{source}; len(queue) > 0; queue = queue[1:] {
		for _, next := range neighbours[queue[0]] {
			if _, isReached := distances[next]; !isReached {
				distances[next], queue = distances[queue[0]]+1, append(queue, next)
			}
		}
	}
	return distances
}

// listRestrictions returns the side's map of each field, as the file declares it for one strip.
func (s side) listRestrictions(stripIndex int, fields []*topology.Field) topology.FieldMaps {
	var maps topology.FieldMaps
	for _, field := range fields {
		maps = maps.Add(field, s.overlap.specs[stripIndex].GetRestriction(field)[s.index])
	}
	return maps
}
