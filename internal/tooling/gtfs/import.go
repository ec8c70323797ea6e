// Package gtfs builds a topology from a GTFS feed: a tile for each station and more along the tracks
// between them, an overlap for each pair of neighbouring tiles, and a strip for each border, junction
// and route. Positions are in centimetres from a tile's own location.
package gtfs

import (
	"archive/zip"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const (
	// defaultMaxTileCount is the size of city that Sheafstore is designed for.
	defaultMaxTileCount = 2000
	// minJunctionDegree is the number of neighbours from which a tile is a junction.
	minJunctionDegree   = 3
	centimetresPerMetre = 100
	routeStripPrefix    = "line-"
	borderStripPrefix   = "border-"
	junctionStripPrefix = "junction-"
	depotStripPrefix    = "depot-"
)

// Options describes an import. Zero values select the defaults.
type Options struct {
	// TileCount defaults to one tile for each station, and at most 2,000. More subdivide the tracks, and
	// fewer merge neighbouring stations.
	TileCount int
	// RouteTypes lists the values of route_type to import. The default is every rail type, or every
	// route if the feed has no rail.
	RouteTypes []int
	// ClusterID defaults to "gtfs".
	ClusterID string
	generate.Deployment
	// Current, unless nil, is an earlier import of the network, possibly edited. The result then keeps all of its
	// entries and only adds to them. TileCount, ClusterID and Deployment must be zero.
	Current *topology.Topology
	// IsOriginalFeed states that Current was imported from this feed, so that a station without a tile was merged into one.
	IsOriginalFeed bool
}

// ImportPath imports the feed in the directory or zip archive at path.
func ImportPath(path string, options Options) (file *topology.File, notes []string, err error) {
	err = readPath(path, func(files fs.FS) (err error) {
		file, notes, err = Import(files, options)
		return err
	})
	return file, notes, err
}

// readPath calls read with the files of the directory or zip archive at path.
func readPath(path string, read func(fs.FS) error) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	files := os.DirFS(path)
	if !info.IsDir() {
		archive, err := zip.OpenReader(path)
		if err != nil {
			return fmt.Errorf("%s: expected a directory or a zip archive: %w", path, err)
		}
		defer archive.Close()
		normalizeEntryNames(&archive.Reader)
		files = archive
	}
	if err := read(files); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// normalizeEntryNames converts the names that Windows tools write, with backslashes or in code page 437,
// to the paths that fs.FS requires. It must precede the first Open.
func normalizeEntryNames(archive *zip.Reader) {
	for _, entry := range archive.File {
		if !utf8.ValidString(entry.Name) {
			entry.Name, _ = charmap.CodePage437.NewDecoder().String(entry.Name) // every byte is valid
		}
		entry.Name = strings.ReplaceAll(entry.Name, `\`, "/")
	}
}

// Import returns a valid topology for the feed in files, and notes on what it left out or estimated.
func Import(files fs.FS, options Options) (file *topology.File, notes []string, err error) {
	if options.TileCount < 0 || options.TileCount > generate.MaxTileCount {
		return nil, nil, fmt.Errorf("tile count is %d, expected 1 to %d", options.TileCount, generate.MaxTileCount)
	}
	source, err := readFeed(files, options.RouteTypes)
	if err != nil {
		return nil, nil, err
	}
	tracks := source.listTracks()
	if len(tracks) == 0 {
		return nil, nil, errors.New(strings.Join(append([]string{"no imported trip visits two different stations"}, source.notes...), "; "))
	}
	tracks, expressNotes := foldExpressTracks(tracks)
	plan := newTiling(tracks)
	plan.notes = expressNotes
	lines, err := plan.arrangeTiles(options)
	if err != nil {
		return nil, nil, err
	}

	file = generate.NewFile(cmp.Or(options.ClusterID, "gtfs"))
	generate.AddDispatchProperties(file)
	plan.addTiles(file)
	plan.addOverlaps(file)
	plan.addJunctionStrips(file)
	addLineStrips(file, lines)
	if err := options.Deploy(file); err != nil {
		return nil, nil, err
	}
	if options.Current != nil {
		file, err = extendTopology(options.Current, file, plan.buildKnownLabels(options.IsOriginalFeed))
	}
	return file, slices.Concat(source.notes, plan.notes), err
}

// arrangeTiles merges or subdivides the tiles as options require, and returns the lines through them.
func (t *tiling) arrangeTiles(options Options) ([]*line, error) {
	if options.Current != nil {
		return t.followTopology(options.Current, options.IsOriginalFeed)
	}
	if tileCount := cmp.Or(options.TileCount, min(len(t.tiles), defaultMaxTileCount)); tileCount > len(t.tiles) {
		t.subdivide(tileCount)
	} else if err := t.coarsen(tileCount); err != nil {
		return nil, err
	}
	return t.listLines(), nil
}

// addTiles lists the tiles by location, so that each node gets a compact region.
func (t *tiling) addTiles(file *topology.File) {
	locations := make([][2]float64, len(t.tiles))
	for index, current := range t.tiles {
		locations[index] = current.location
	}
	for _, index := range topology.OrderByLocation(locations) {
		file.Tiles = append(file.Tiles, topology.TileSpec{
			Name:          t.tiles[index].name,
			Location:      generate.NewLocation(locations[index][0], locations[index][1]),
			Labels:        t.tiles[index].buildLabels(),
			PrivateStrips: []string{depotStripPrefix + t.tiles[index].name},
		})
	}
}

func (l *link) getCentimetres() int64 { return int64(math.Round(l.length * centimetresPerMetre)) }

// addPositionStrip lists a strip on overlap, given each tile's map to the strip's common chainage.
func addPositionStrip(overlap *topology.OverlapSpec, name string, first, second sheaf.Map) {
	overlap.Strips = append(overlap.Strips, topology.StripSpec{
		Name: name,
		Maps: map[string][]topology.MapSpec{generate.FieldPosition: generate.NewMapPair(first, second, 0)},
	})
}

// addOverlaps makes file.Overlaps parallel to the links. On a border each tile measures towards the other.
func (t *tiling) addOverlaps(file *topology.File) {
	for _, current := range t.links {
		tiles := []string{t.tiles[current.Tail].name, t.tiles[current.Head].name}
		overlap := topology.OverlapSpec{Name: t.getOverlapName(current), Tiles: tiles}
		addPositionStrip(&overlap, borderStripPrefix+overlap.Name, sheaf.Map{}, sheaf.Map{Reversed: true, Offset: current.getCentimetres()})
		file.Overlaps = append(file.Overlaps, overlap)
	}
}

// buildGraph returns the graph of the given links, and the tile of each vertex. It leaves out the other
// tiles, which would otherwise decide where a walk starts and so reverse a line's chainage.
func (t *tiling) buildGraph(links []int) (graph *sheaf.Graph, tiles []int) {
	for _, index := range links {
		tiles = append(tiles, t.links[index].Tail, t.links[index].Head)
	}
	slices.Sort(tiles)
	tiles = slices.Compact(tiles)
	edges := make([]sheaf.Edge, len(links))
	for position, index := range links {
		edges[position].Tail, _ = slices.BinarySearch(tiles, t.links[index].Tail)
		edges[position].Head, _ = slices.BinarySearch(tiles, t.links[index].Head)
	}
	return sheaf.NewGraph(len(tiles), edges), tiles
}

// addJunctionStrips shares a strip between each junction and its neighbours, measured outwards.
func (t *tiling) addJunctionStrips(file *topology.File) {
	linksByTile := make([][]int, len(t.tiles))
	for index, current := range t.links {
		linksByTile[current.Tail] = append(linksByTile[current.Tail], index)
		linksByTile[current.Head] = append(linksByTile[current.Head], index)
	}
	for junction, links := range linksByTile {
		if len(links) < minJunctionDegree {
			continue
		}
		for _, index := range links {
			first, second := sheaf.Map{}, sheaf.Map{Offset: t.links[index].getCentimetres()}
			if t.links[index].Head == junction {
				first, second = second, first
			}
			addPositionStrip(&file.Overlaps[index], junctionStripPrefix+t.tiles[junction].name, first, second)
		}
	}
}

// line is a connected part of a route. It becomes a strip.
type line struct {
	route *route
	name  string
	// tiles and links are indexes in the tiling. chainages holds those of each link's tail and head.
	tiles, links []int
	chainages    [][2]sheaf.Map
}

// listLines returns the lines in order of route_id.
func (t *tiling) listLines() (lines []*line) {
	linksByRoute := map[*route][]int{}
	for index, current := range t.links {
		for served := range current.routes {
			linksByRoute[served] = append(linksByRoute[served], index)
		}
	}
	for _, served := range slices.SortedFunc(maps.Keys(linksByRoute), compareRoutes) {
		links := linksByRoute[served]
		graph, tiles := t.buildGraph(links)
		chainages := t.computeChainages(graph, links)
		roots, linesByRoot := graph.BuildForest(0).ListRoots(), map[int]*line{}
		for vertex, root := range roots {
			if linesByRoot[root] == nil {
				part := &line{route: served, name: routeStripPrefix + makeName(served.name, served.id)}
				if hasSeveralParts := slices.Max(roots) > 0; hasSeveralParts {
					// A root is the first tile of its part, and stations precede added tiles.
					part.name += "." + makeKey(t.tiles[tiles[root]].stations[0].id)
				}
				linesByRoot[root], lines = part, append(lines, part)
			}
			linesByRoot[root].tiles = append(linesByRoot[root].tiles, tiles[vertex])
		}
		for position, edge := range graph.Edges {
			part := linesByRoot[roots[edge.Tail]]
			part.links, part.chainages = append(part.links, links[position]), append(part.chainages, [2]sheaf.Map{chainages[edge.Tail], chainages[edge.Head]})
		}
	}
	return lines
}

// addLineStrips adds a strip for each of lines. Each overlap's offset is the difference of two chainages, so loops close.
func addLineStrips(file *topology.File, lines []*line) {
	for _, current := range lines {
		for position, index := range current.links {
			overlap := &file.Overlaps[index]
			addPositionStrip(overlap, current.name, current.chainages[position][0], current.chainages[position][1])
			overlap.Strips[len(overlap.Strips)-1].RouteID = strings.ToValidUTF8(current.route.id, "\uFFFD")
		}
	}
}

// computeChainages returns each tile's distance from a terminus, along a depth-first walk of graph.
// The walk goes round a ring in one direction, so the last overlap carries the jump back to the start,
// as a chainage equation does on a real line.
func (t *tiling) computeChainages(graph *sheaf.Graph, links []int) []sheaf.Map {
	chainages := make([]sheaf.Map, graph.VertexCount)
	// ranks holds each visited vertex's position in the walk, from 1.
	ranks := make([]int, graph.VertexCount)
	for position, vertex := range graph.OrderByLocality() {
		ranks[vertex] = position + 1
		parentRank := 0
		for _, edge := range graph.GetIncidentEdges(vertex) {
			if neighbour := graph.Edges[edge].GetOpposite(vertex); ranks[neighbour] > parentRank {
				parentRank = ranks[neighbour]
				chainages[vertex].Offset = chainages[neighbour].Offset + t.links[links[edge]].getCentimetres()
			}
		}
	}
	return chainages
}
