package gtfs

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// maxOffsetRatio is the ratio of a line's offset to the track's length above which the overlap closes a loop.
const maxOffsetRatio = 1.5

// Network places vehicles on the line strips of an imported topology. It is not safe for concurrent use.
type Network struct {
	tilesByStopID map[string]string
	tiles         map[string]*topology.TileSpec
	// The line strips without a route_id, from earlier imports, are indexed by the key in their names.
	routesByID, routesByKey map[string]*deployedRoute
	// lineMembers holds the pairs of a line strip and one of its tiles.
	lineMembers map[[2]string]bool
}

// deployedRoute holds all parts of a route.
type deployedRoute struct {
	stripsByTile map[string]string
	segments     []lineSegment
	// segmentsByTile holds indexes in segments. sectionsByTile holds the sections of those segments.
	segmentsByTile, sectionsByTile map[string][]int
	// pathsByEnds caches findPath.
	pathsByEnds map[[2]string][]int
}

// lineSegment is an overlap of a line strip.
type lineSegment struct {
	strip string
	tiles [2]string
	ends  shape
	// extents holds the position of the other tile in the coordinates of each.
	extents [2]int64
	// trackLength is in metres along the track, and at least the distance between ends.
	trackLength float64
	// section is equal for the segments between two neighbouring stations.
	section int
	// hasMergedTile is set if either tile stands for several stations.
	hasMergedTile bool
}

// Placement is a position in the coordinates of Tile.
type Placement struct {
	Tile, Strip string
	Position    int64
	// IsAtStop is set if only the vehicle's stop is known.
	IsAtStop bool
}

// NewNetwork indexes a valid file.
func NewNetwork(file *topology.File) (*Network, error) {
	n := &Network{
		tilesByStopID: map[string]string{}, tiles: map[string]*topology.TileSpec{},
		routesByID: map[string]*deployedRoute{}, routesByKey: map[string]*deployedRoute{}, lineMembers: map[[2]string]bool{},
	}
	for _, spec := range file.Tiles {
		n.tiles[spec.Name] = &spec
		for id := range strings.SplitSeq(spec.Labels[stopIDLabel], stopIDSeparator) {
			n.tilesByStopID[id] = spec.Name
		}
	}
	delete(n.tilesByStopID, "")
	routeIDsByStrip := listRouteIDs(file)
	for _, overlap := range file.Overlaps {
		for _, strip := range overlap.Strips {
			if served := n.getRoute(strip.Name, routeIDsByStrip[strip.Name]); served != nil {
				served.addOverlap(&overlap, &strip, n.tiles[overlap.Tiles[0]], n.tiles[overlap.Tiles[1]])
				for _, tile := range overlap.Tiles {
					n.lineMembers[[2]string{strip.Name, tile}] = true
				}
			}
		}
	}
	if len(n.routesByID)+len(n.routesByKey) == 0 {
		return nil, errors.New("the topology has no line strip, expected one from 'sheaf topology import-gtfs'")
	}
	for _, served := range n.listRoutes() {
		served.assignSections(n.tiles)
	}
	return n, nil
}

// listRouteIDs returns the route_id of each strip. A line without one, from an earlier import, takes that of a part of its
// route that an extension has added.
func listRouteIDs(file *topology.File) map[string]string {
	routeIDsByStrip, routeIDsByBaseName, routeIDsByKey := map[string]string{}, map[string]string{}, map[string]string{}
	hasNamesWithoutIDs := slices.ContainsFunc(file.Tiles, isNamedWithoutID)
	for _, overlap := range file.Overlaps {
		for _, strip := range overlap.Strips {
			routeIDsByStrip[strip.Name] = cmp.Or(routeIDsByStrip[strip.Name], strip.RouteID)
			if baseName, isLine := parseLineName(strip.Name); isLine && strip.RouteID != "" {
				routeIDsByBaseName[baseName], routeIDsByKey[makeKey(strip.RouteID)] = strip.RouteID, strip.RouteID
			}
		}
	}
	for strip, routeID := range routeIDsByStrip {
		if baseName, isLine := parseLineName(strip); isLine && routeID == "" {
			routeIDsByStrip[strip] = routeIDsByBaseName[baseName]
			// The route may have been renamed since. A name without an ID is no evidence of the route.
			if _, key := splitName(baseName); key != baseName || !hasNamesWithoutIDs {
				routeIDsByStrip[strip] = cmp.Or(routeIDsByBaseName[baseName], routeIDsByKey[key])
			}
		}
	}
	return routeIDsByStrip
}

// parseLineName returns the name of strip without routeStripPrefix and the suffix of a part.
func parseLineName(strip string) (baseName string, isLine bool) {
	name, isLine := strings.CutPrefix(strip, routeStripPrefix)
	baseName, _, _ = strings.Cut(name, ".")
	return baseName, isLine
}

func (n *Network) listRoutes() []*deployedRoute {
	return slices.AppendSeq(slices.Collect(maps.Values(n.routesByID)), maps.Values(n.routesByKey))
}

// ListLines returns one tile of each line strip, by the strip's name.
func (n *Network) ListLines() map[string]string {
	tilesByStrip := map[string]string{}
	for _, served := range n.listRoutes() {
		for tile, strip := range served.stripsByTile {
			tilesByStrip[strip] = tile
		}
	}
	return tilesByStrip
}

// ListTiles returns those of the line strip.
func (n *Network) ListTiles(strip string) (tiles []string) {
	for member := range n.lineMembers {
		if member[0] == strip {
			tiles = append(tiles, member[1])
		}
	}
	return tiles
}

// HasTile reports that tile is on the line strip.
func (n *Network) HasTile(strip, tile string) bool { return n.lineMembers[[2]string{strip, tile}] }

// getRoute returns nil unless strip is a line.
func (n *Network) getRoute(strip, routeID string) *deployedRoute {
	routes := n.routesByID
	if routeID == "" {
		baseName, isLine := parseLineName(strip)
		if !isLine {
			return nil
		}
		_, routeID = splitName(baseName)
		routes = n.routesByKey
	}
	if routes[routeID] == nil {
		routes[routeID] = &deployedRoute{stripsByTile: map[string]string{}, segmentsByTile: map[string][]int{}, sectionsByTile: map[string][]int{}}
	}
	return routes[routeID]
}

// computeExtents returns the position of each tile's neighbour on strip.
func computeExtents(strip *topology.StripSpec) [2]int64 {
	maps := strip.GetRestriction(&topology.Field{Name: generate.FieldPosition})
	return [2]int64{maps[0].Invert(0).Apply(maps[1].Offset, 0), maps[1].Invert(0).Apply(maps[0].Offset, 0)}
}

func (r *deployedRoute) addOverlap(overlap *topology.OverlapSpec, strip *topology.StripSpec, first, second *topology.TileSpec) {
	r.stripsByTile[first.Name], r.stripsByTile[second.Name] = strip.Name, strip.Name
	if len(first.Location) == 0 || len(second.Location) == 0 {
		return
	}
	segment := lineSegment{strip: strip.Name, tiles: [2]string{first.Name, second.Name}, extents: computeExtents(strip)}
	segment.ends = shape{{point: point(first.Location)}, {point: point(second.Location)}}
	segment.trackLength = segment.ends[0].computeDistance(segment.ends[1].point)
	segment.hasMergedTile = hasMergedStations(first) || hasMergedStations(second)
	if index := slices.IndexFunc(overlap.Strips, func(other topology.StripSpec) bool { return other.Name == borderStripPrefix+overlap.Name }); index >= 0 {
		length := math.Abs(float64(computeExtents(&overlap.Strips[index])[0]))
		segment.trackLength = max(segment.trackLength, length/centimetresPerMetre)
		for side, extent := range segment.extents {
			// The chainage jumps back on the overlap that closes a loop, while a vehicle continues in its direction.
			if math.Abs(float64(extent)) > maxOffsetRatio*length {
				segment.extents[side] = -int64(math.Copysign(length, float64(extent)))
			}
		}
	}
	for _, tile := range segment.tiles {
		r.segmentsByTile[tile] = append(r.segmentsByTile[tile], len(r.segments))
	}
	r.segments = append(r.segments, segment)
}

// hasMergedStations reports whether the name label lists several stations. The name of a single one may contain the separator.
func hasMergedStations(tile *topology.TileSpec) bool {
	firstName, _, hasSeparator := strings.Cut(tile.Labels[nameLabel], nameSeparator)
	slug, _ := splitName(tile.Name)
	return hasSeparator && (slug == makeSlug(firstName) || slug != makeSlug(tile.Labels[nameLabel]))
}

// assignSections numbers the sections from 1.
func (r *deployedRoute) assignSections(tiles map[string]*topology.TileSpec) {
	r.pathsByEnds = map[[2]string][]int{}
	for first := range r.segments {
		for pending := []int{first}; len(pending) > 0; pending = pending[1:] {
			segment := &r.segments[pending[0]]
			if segment.section != 0 {
				continue
			}
			segment.section = first + 1
			for _, tile := range segment.tiles {
				if !slices.Contains(r.sectionsByTile[tile], segment.section) {
					r.sectionsByTile[tile] = append(r.sectionsByTile[tile], segment.section)
				}
				// The name of a tile that subdivides a track has a dot.
				if tiles[tile].Labels[stopIDLabel] == "" && strings.Contains(tile, ".") && len(r.segmentsByTile[tile]) < minJunctionDegree {
					pending = append(pending, r.segmentsByTile[tile]...)
				}
			}
		}
	}
}
