package gtfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	// maxParentDepth is the longest chain in GTFS: a boarding area, its platform, and their station.
	maxParentDepth = 2
	// maxPlatformDistance is how far apart, in metres, stops with one name and no parent may be and
	// still be one station. Tram feeds often list each direction's platform alone.
	maxPlatformDistance = 200
)

// feed holds what an import needs of a GTFS feed. Nothing in it depends on the order of the rows.
type feed struct {
	files  fs.FS
	tables map[string]string

	stops  map[string]*stop
	routes map[string]*route
	// trips holds nil for a trip on a route that is not imported.
	trips  map[string]*trip
	shapes map[string]shape
	notes  []string
}

type stop struct {
	id, name, parentID string
	location           *point
	// station is the stop that stands for this one and the other platforms of its station.
	station *stop
	// memberIDs lists the stops whose station is this one, itself included.
	memberIDs []string
	// isVisited is set for a stop of an imported trip, and isVisitedByOtherRoute for that of any other.
	isVisited, isVisitedByOtherRoute bool
	isGroupedByParent                bool
}

// compareIDs orders numeric IDs by value, so that a newly numbered stop follows the existing ones.
func compareIDs(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) }

type route struct {
	// name is shortName, or else the long name.
	id, name, shortName string
	routeType           int
}

func compareRoutes(a, b *route) int { return strings.Compare(a.id, b.id) }

type trip struct {
	route   *route
	shapeID string
	visits  []sequenced[visit]
}

type visit struct {
	station *stop
	// measure is the shape_dist_traveled, or NaN.
	measure float64
}

// sequenced is a value with its stop_sequence or shape_pt_sequence.
type sequenced[Value any] struct {
	sequence int
	value    Value
}

func sortBySequence[Value any](entries []sequenced[Value]) []Value {
	slices.SortStableFunc(entries, func(a, b sequenced[Value]) int { return cmp.Compare(a.sequence, b.sequence) })
	values := make([]Value, len(entries))
	for index, entry := range entries {
		values[index] = entry.value
	}
	return values
}

func readFeed(files fs.FS, routeTypes []int) (*feed, error) {
	tables, err := findTables(files)
	if err != nil {
		return nil, err
	}
	f := &feed{
		files: files, tables: tables,
		stops: map[string]*stop{}, routes: map[string]*route{}, trips: map[string]*trip{}, shapes: map[string]shape{},
	}
	readRoutes := func() error { return f.readRoutes(routeTypes) }
	readTrips := func() error { return f.readTrips(routeTypes) }
	for _, read := range []func() error{f.readStops, readRoutes, readTrips, f.readStopTimes, f.readShapes} {
		if err := read(); err != nil {
			return nil, err
		}
	}
	f.groupByName()
	return f, nil
}

// addEntry stores value under the row's ID. A repeated ID is an error unless the entries are equal.
func addEntry[Value any](entries map[string]*Value, r *row, idColumn string, value *Value, isEqual func(a, b *Value) bool) error {
	id := r.get(idColumn)
	if id == "" {
		return fmt.Errorf("%s is empty", idColumn)
	}
	if first, exists := entries[id]; exists && first != value && (first == nil || value == nil || !isEqual(first, value)) {
		return fmt.Errorf("%s %.80q appears twice with different values", idColumn, id)
	}
	entries[id] = value
	return nil
}

func (f *feed) readStops() error {
	invalidNameCount := 0
	err := f.readTable("stops.txt", []string{"stop_id", "stop_lat", "stop_lon"}, func(r *row) error {
		entry := &stop{id: r.get("stop_id"), name: r.get("stop_name"), parentID: r.get("parent_station")}
		if !utf8.ValidString(entry.name) {
			invalidNameCount++
		}
		if r.get("stop_lat") != "" || r.get("stop_lon") != "" {
			if location := r.getPoint("stop"); location != unknownLocation {
				entry.location = &location
			}
		}
		return addEntry(f.stops, r, "stop_id", entry, func(a, b *stop) bool {
			return a.name == b.name && a.parentID == b.parentID &&
				(a.location == b.location || a.location != nil && b.location != nil && *a.location == *b.location)
		})
	})
	if err != nil {
		return err
	}
	f.addNote(invalidNameCount, "stop names that lose characters because stops.txt is not UTF-8")
	f.groupByParent()
	return nil
}

// isRail reports whether a basic or extended route_type runs on tracks.
func isRail(routeType int) bool {
	return slices.Contains([]int{0, 1, 2, 5, 7, 12}, routeType) || slices.Contains([]int{1, 3, 4, 5, 6, 9, 14}, routeType/100)
}

// readRoutes keeps the routes of routeTypes; by default the rail routes, or all if there is none.
func (f *feed) readRoutes(routeTypes []int) error {
	hasRail := false
	err := f.readTable("routes.txt", []string{"route_id", "route_type"}, func(r *row) error {
		entry := &route{id: r.get("route_id"), shortName: r.get("route_short_name"), routeType: r.getInteger("route_type")}
		entry.name = cmp.Or(entry.shortName, r.get("route_long_name"))
		hasRail = hasRail || isRail(entry.routeType)
		return addEntry(f.routes, r, "route_id", entry, func(a, b *route) bool { return *a == *b })
	})
	skippedCount := 0
	for id, entry := range f.routes {
		if len(routeTypes) > 0 && !slices.Contains(routeTypes, entry.routeType) || len(routeTypes) == 0 && hasRail && !isRail(entry.routeType) {
			f.routes[id] = nil
			skippedCount++
		}
	}
	f.addNote(skippedCount, "routes left out because of their route_type")
	return err
}

func (f *feed) addNote(count int, subject string) {
	if count > 0 {
		f.notes = append(f.notes, fmt.Sprintf("%s: %d", subject, count))
	}
}

// isRailReplacement reports whether the extension column trip_route_type puts a trip of a rail route off the tracks.
func isRailReplacement(r *row, tripRoute *route) bool {
	return isRail(tripRoute.routeType) && r.get("trip_route_type") != "" && !isRail(r.getInteger("trip_route_type"))
}

// readTrips leaves out the replacement services of rail routes, unless routeTypes lists their type.
func (f *feed) readTrips(routeTypes []int) error {
	replacementCount := 0
	err := f.readTable("trips.txt", []string{"route_id", "trip_id"}, func(r *row) error {
		tripRoute, exists := f.routes[r.get("route_id")]
		if !exists {
			return fmt.Errorf("route_id %.80q is not in routes.txt", r.get("route_id"))
		}
		var entry *trip
		if tripRoute != nil && isRailReplacement(r, tripRoute) && !slices.Contains(routeTypes, r.getInteger("trip_route_type")) {
			replacementCount++
		} else if tripRoute != nil {
			entry = &trip{route: tripRoute, shapeID: r.get("shape_id")}
			f.shapes[entry.shapeID] = nil
		}
		return addEntry(f.trips, r, "trip_id", entry, func(a, b *trip) bool { return a.route == b.route && a.shapeID == b.shapeID })
	})
	f.addNote(replacementCount, "trips of rail routes left out because of their trip_route_type")
	return err
}

func (f *feed) readStopTimes() error {
	orphanCount := 0
	err := f.readTable("stop_times.txt", []string{"trip_id", "stop_id", "stop_sequence"}, func(r *row) error {
		entry, exists := f.trips[r.get("trip_id")]
		if !exists {
			orphanCount++
		}
		if visited := f.stops[r.get("stop_id")]; entry == nil && visited != nil {
			visited.isVisitedByOtherRoute = true
		}
		// An on-demand service names a zone in place of a stop.
		if entry == nil || r.get("location_id") != "" || r.get("location_group_id") != "" {
			return nil
		}
		station, err := f.findStation(r.get("stop_id"))
		entry.visits = append(entry.visits, sequenced[visit]{r.getInteger("stop_sequence"), visit{station, r.getMeasure()}})
		return err
	})
	f.addNote(orphanCount, "stop times left out because their trip_id is not in trips.txt")
	return err
}

// readShapes loads the shapes that readTrips named. The file is optional.
func (f *feed) readShapes() error {
	points, unknownCount := map[string][]sequenced[shapePoint]{}, 0
	err := f.readTable("shapes.txt", []string{"shape_id", "shape_pt_lat", "shape_pt_lon", "shape_pt_sequence"}, func(r *row) error {
		id := r.get("shape_id")
		if id == "" {
			return errors.New("shape_id is empty")
		}
		if _, isUsed := f.shapes[id]; !isUsed {
			return nil
		}
		if location := r.getPoint("shape_pt"); location == unknownLocation {
			unknownCount++
		} else {
			points[id] = append(points[id], sequenced[shapePoint]{r.getInteger("shape_pt_sequence"), shapePoint{location, r.getMeasure()}})
		}
		return nil
	})
	for id, entries := range points {
		f.shapes[id] = sortBySequence(entries)
	}
	f.addNote(unknownCount, "shape points left out because they are at 0,0")
	return err
}
