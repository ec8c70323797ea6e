package gtfs

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const (
	// minCorridorMetres is how far a vehicle may be from the straight segment between two tiles. A track curves, so a long
	// segment allows half of its length.
	minCorridorMetres = 300
	// maxOffsetRatio is the ratio of a line's offset to the track's length above which the overlap closes a loop.
	maxOffsetRatio = 1.5
)

// The reasons for which Locate places no vehicle.
var (
	ErrUnknownRoute = errors.New("route_id has no line strip")
	ErrNoLocation   = errors.New("neither coordinates nor stop_id")
	ErrUnknownStop  = errors.New("unknown stop_id")
	ErrStopOffLine  = errors.New("stop_id is not on the route's line")
	ErrFarFromLine  = errors.New("coordinates are far from the route's line")
)

// Network places vehicles on the line strips of an imported topology.
type Network struct {
	tilesByStopID map[string]string
	// The line strips without a route_id, from earlier imports, are indexed by the key in their names.
	routesByID, routesByKey map[string]*deployedRoute
}

// deployedRoute holds all parts of a route.
type deployedRoute struct {
	stripsByTile map[string]string
	segments     []lineSegment
}

// lineSegment is an overlap of a line strip.
type lineSegment struct {
	strip string
	tiles [2]string
	ends  shape
	// extents holds the position of the other tile in the coordinates of each.
	extents [2]int64
}

// Placement is a position in the coordinates of Tile.
type Placement struct {
	Tile, Strip string
	Position    int64
	// IsAtStop is set if only the vehicle's stop is known. Position is then 0.
	IsAtStop bool
}

// NewNetwork indexes a valid file.
func NewNetwork(file *topology.File) (*Network, error) {
	n := &Network{tilesByStopID: map[string]string{}, routesByID: map[string]*deployedRoute{}, routesByKey: map[string]*deployedRoute{}}
	tiles, routeIDsByStrip := map[string]topology.TileSpec{}, map[string]string{}
	for _, spec := range file.Tiles {
		tiles[spec.Name] = spec
		for id := range strings.SplitSeq(spec.Labels[stopIDLabel], stopIDSeparator) {
			n.tilesByStopID[id] = spec.Name
		}
	}
	for _, overlap := range file.Overlaps {
		for _, strip := range overlap.Strips {
			routeIDsByStrip[strip.Name] = cmp.Or(routeIDsByStrip[strip.Name], strip.RouteID)
		}
	}
	delete(n.tilesByStopID, "")
	for _, overlap := range file.Overlaps {
		for _, strip := range overlap.Strips {
			if served := n.getRoute(strip.Name, routeIDsByStrip[strip.Name]); served != nil {
				served.addOverlap(&overlap, &strip, tiles[overlap.Tiles[0]], tiles[overlap.Tiles[1]])
			}
		}
	}
	if len(n.routesByID)+len(n.routesByKey) == 0 {
		return nil, errors.New("the topology has no line strip, expected one from 'sheaf topology import-gtfs'")
	}
	return n, nil
}

// getRoute returns nil unless strip is a line.
func (n *Network) getRoute(strip, routeID string) *deployedRoute {
	routes := n.routesByID
	if routeID == "" {
		name, isLine := strings.CutPrefix(strip, routeStripPrefix)
		if !isLine {
			return nil
		}
		baseName, _, _ := strings.Cut(name, ".")
		_, routeID = splitName(baseName)
		routes = n.routesByKey
	}
	if routes[routeID] == nil {
		routes[routeID] = &deployedRoute{stripsByTile: map[string]string{}}
	}
	return routes[routeID]
}

// computeExtents returns the position of each tile's neighbour on strip.
func computeExtents(strip *topology.StripSpec) [2]int64 {
	maps := strip.GetRestriction(&topology.Field{Name: generate.FieldPosition})
	return [2]int64{maps[0].Invert(0).Apply(maps[1].Offset, 0), maps[1].Invert(0).Apply(maps[0].Offset, 0)}
}

func (r *deployedRoute) addOverlap(overlap *topology.OverlapSpec, strip *topology.StripSpec, first, second topology.TileSpec) {
	r.stripsByTile[first.Name], r.stripsByTile[second.Name] = strip.Name, strip.Name
	if len(first.Location) == 0 || len(second.Location) == 0 {
		return
	}
	segment := lineSegment{strip: strip.Name, tiles: [2]string{first.Name, second.Name}, extents: computeExtents(strip)}
	segment.ends = shape{{point: point(first.Location)}, {point: point(second.Location)}}
	if index := slices.IndexFunc(overlap.Strips, func(other topology.StripSpec) bool { return other.Name == borderStripPrefix+overlap.Name }); index >= 0 {
		length := math.Abs(float64(computeExtents(&overlap.Strips[index])[0]))
		for side, extent := range segment.extents {
			// The chainage jumps back on the overlap that closes a loop, while a vehicle continues in its direction.
			if math.Abs(float64(extent)) > maxOffsetRatio*length {
				segment.extents[side] = -int64(math.Copysign(length, float64(extent)))
			}
		}
	}
	r.segments = append(r.segments, segment)
}

// Locate places a vehicle by its coordinates, or else at its stop. The coordinates 0,0 and an empty stopID count as absent.
func (n *Network) Locate(routeID, stopID string, longitude, latitude float64) (Placement, error) {
	served := n.routesByID[routeID]
	if served == nil {
		served = n.routesByKey[makeKey(routeID)]
	}
	if served == nil {
		return Placement{}, ErrUnknownRoute
	}
	// The comparisons are false for NaN.
	if location := (point{longitude, latitude}); location != unknownLocation && math.Abs(longitude) <= 180 && math.Abs(latitude) <= 90 {
		if placement, isNear := served.projectLocation(location); isNear {
			return placement, nil
		}
		if len(served.segments) > 0 {
			return Placement{}, ErrFarFromLine
		}
	}
	switch tile := n.tilesByStopID[stopID]; {
	case stopID == "":
		return Placement{}, ErrNoLocation
	case tile == "":
		return Placement{}, ErrUnknownStop
	case served.stripsByTile[tile] == "":
		return Placement{}, ErrStopOffLine
	default:
		return Placement{Tile: tile, Strip: served.stripsByTile[tile], IsAtStop: true}, nil
	}
}

// projectLocation returns the position on the nearest segment, at the nearer of its tiles.
func (r *deployedRoute) projectLocation(location point) (placement Placement, isNear bool) {
	nearestOffset := math.Inf(1)
	for _, segment := range r.segments {
		projected := segment.ends.project(location, 0, 0)
		if projected.offset >= nearestOffset {
			continue
		}
		length := segment.ends[0].computeDistance(segment.ends[1].point)
		if projected.offset > max(minCorridorMetres, length/2) {
			continue
		}
		side, fraction := 0, projected.chainage/max(length, math.SmallestNonzeroFloat64)
		if fraction > 0.5 {
			side, fraction = 1, 1-fraction
		}
		nearestOffset = projected.offset
		placement = Placement{Tile: segment.tiles[side], Strip: segment.strip, Position: int64(math.Round(fraction * float64(segment.extents[side])))}
	}
	return placement, placement.Tile != ""
}

// ReadTripRoutes returns the route_id of each trip_id of the feed in the directory or zip archive at path.
func ReadTripRoutes(path string) (routeIDsByTripID map[string]string, err error) {
	routeIDsByTripID = map[string]string{}
	return routeIDsByTripID, readPath(path, func(files fs.FS) error {
		tables, err := findTables(files)
		if err != nil {
			return err
		}
		return (&feed{files: files, tables: tables}).readTable("trips.txt", []string{"route_id", "trip_id"}, func(r *row) error {
			routeIDsByTripID[r.get("trip_id")] = r.get("route_id")
			return nil
		})
	})
}
