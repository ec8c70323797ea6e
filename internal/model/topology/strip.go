package topology

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// stripListing locates one mention of a strip: File.Overlaps[Overlap].Strips[Strip].
type stripListing struct{ Overlap, Strip int }

// stripRecord collects the mentions of one strip in the file.
type stripRecord struct {
	name string
	// privateTile is the index in File.Tiles of the tile that lists the strip as private, or -1.
	privateTile int
	listings    []stripListing
	// isMalformed is true if a listing has an error, which makes checks of the whole strip meaningless.
	isMalformed bool

	// A node holds few of the cluster's strips, so each definition is built on first use.
	buildOnce  sync.Once
	definition *Strip
}

// stripGraph is the graph of the tiles that share a strip. It does not depend on the file's order.
type stripGraph struct {
	*sheaf.Graph
	Name string
	// Tiles gives each vertex's index in File.Tiles. Vertex i is the strip's member i.
	Tiles []int
	// Listings is parallel to Edges, which point from an overlap's first tile to its second.
	Listings []stripListing
}

func (t *Topology) buildStripGraph(record *stripRecord) *stripGraph {
	if record.privateTile >= 0 {
		return &stripGraph{Graph: sheaf.NewGraph(1, nil), Name: record.name, Tiles: []int{record.privateTile}}
	}
	listings := slices.Clone(record.listings)
	slices.SortFunc(listings, func(a, b stripListing) int {
		return cmp.Compare(t.File.Overlaps[a.Overlap].Name, t.File.Overlaps[b.Overlap].Name)
	})
	tiles := make([]int, 0, 2*len(listings))
	for _, listing := range listings {
		tiles = append(tiles, t.overlapTiles[listing.Overlap][:]...)
	}
	compareNames := func(a, b int) int { return cmp.Compare(t.File.Tiles[a].Name, t.File.Tiles[b].Name) }
	slices.SortFunc(tiles, compareNames)
	tiles = slices.Compact(tiles)
	edges := make([]sheaf.Edge, len(listings))
	for index, listing := range listings {
		edges[index].Tail, _ = slices.BinarySearchFunc(tiles, t.overlapTiles[listing.Overlap][0], compareNames)
		edges[index].Head, _ = slices.BinarySearchFunc(tiles, t.overlapTiles[listing.Overlap][1], compareNames)
	}

	// Renumber the vertices from name order to locality order.
	order := sheaf.NewGraph(len(tiles), edges).OrderByLocality()
	ranks := make([]int, len(tiles))
	for rank, vertex := range order {
		ranks[vertex], order[rank] = rank, tiles[vertex]
	}
	for index, edge := range edges {
		edges[index] = sheaf.Edge{Tail: ranks[edge.Tail], Head: ranks[edge.Head]}
	}
	return &stripGraph{Graph: sheaf.NewGraph(len(order), edges), Name: record.name, Tiles: order, Listings: listings}
}

func (t *Topology) getStripSpec(listing stripListing) *StripSpec {
	return &t.File.Overlaps[listing.Overlap].Strips[listing.Strip]
}

// collectRestrictions returns the maps of field on each edge of graph, or nil if all are identities.
func (t *Topology) collectRestrictions(graph *stripGraph, field *Field) []sheaf.Restriction {
	var restrictions []sheaf.Restriction
	for index, listing := range graph.Listings {
		if restriction := t.getStripSpec(listing).GetRestriction(field); restriction != (sheaf.Restriction{}) {
			if restrictions == nil {
				restrictions = make([]sheaf.Restriction, len(graph.Listings))
			}
			restrictions[index] = restriction
		}
	}
	return restrictions
}

// listWideRecords returns the well-formed strips that several overlaps list, in name order. A strip
// on one overlap is connected and has no loop.
func (t *Topology) listWideRecords() []*stripRecord {
	var records []*stripRecord
	for _, record := range t.strips {
		if len(record.listings) > 1 && !record.isMalformed {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, func(a, b *stripRecord) int { return cmp.Compare(a.name, b.name) })
	return records
}

// GetStrip returns the definition of the named strip, or nil if the file does not mention it.
func (t *Topology) GetStrip(name string) *Strip {
	record := t.strips[NewStripID(name)]
	if record == nil || record.name != name {
		return nil
	}
	record.buildOnce.Do(func() { record.definition = t.buildStrip(t.buildStripGraph(record)) })
	return record.definition
}

// getTransientStrip is GetStrip for one pass over the overlaps. It does not retain a strip that the pass meets only once.
func (t *Topology) getTransientStrip(name string) *Strip {
	if record := t.strips[NewStripID(name)]; record != nil && record.name == name && len(record.listings) <= 1 {
		return t.buildStrip(t.buildStripGraph(record))
	}
	return t.GetStrip(name)
}

func (t *Topology) buildStrip(graph *stripGraph) *Strip {
	strip := &Strip{
		Name:          graph.Name,
		Members:       make([]Member, len(graph.Tiles)),
		MemberIndexes: make(map[cell.TileID]int, len(graph.Tiles)),
	}
	for index, tileIndex := range graph.Tiles {
		tile := &t.File.Tiles[tileIndex]
		strip.Members[index] = Member{Tile: t.RoutesByTile[tile.Name].ID, Name: tile.Name}
		strip.MemberIndexes[strip.Members[index].Tile] = index
	}
	forest := graph.BuildForest(0)
	for index, edgeIndex := range forest.ParentEdges {
		if strip.Members[index].Parent = -1; edgeIndex >= 0 {
			strip.Members[index].Parent = graph.Edges[edgeIndex].Tail + graph.Edges[edgeIndex].Head - index
		}
	}
	for _, field := range t.Fields {
		restrictions := t.collectRestrictions(graph, field)
		if restrictions == nil {
			continue
		}
		toRoots, err := forest.ComposeToRoots(restrictions, field.Modulus)
		if err != nil {
			panic(fmt.Sprintf("strip %q passed validation, but %v", graph.Name, err))
		}
		for index, toRoot := range toRoots {
			strip.Members[index].ToRoot = strip.Members[index].ToRoot.Add(field, toRoot)
		}
	}
	t.applyLineage(strip)
	strip.Definition = hashStrip(strip)
	return strip
}

// ListTreeOverlaps returns one overlap to each neighbour of the tile in the strip's spanning tree. Both sides choose the same.
func (s *LocalStrip) ListTreeOverlaps() (overlaps []*LocalOverlap) {
	for _, overlap := range s.Overlaps {
		other := s.MemberIndexes[overlap.NeighbourID]
		if (s.Members[other].Parent == s.MemberIndex || s.Members[s.MemberIndex].Parent == other) &&
			!slices.ContainsFunc(overlaps, func(chosen *LocalOverlap) bool { return chosen.NeighbourID == overlap.NeighbourID }) {
			overlaps = append(overlaps, overlap)
		}
	}
	return overlaps
}
