package gtfs

import (
	"cmp"
	"io/fs"
	"slices"
)

// Schedule supplies what a realtime feed may omit. The zero value has no trips and no stops.
type Schedule struct {
	stops map[string]*stop
	trips map[string]*scheduledTrip
}

type scheduledTrip struct {
	routeID           string
	isRailReplacement bool
	// visits is in the order of stop_sequence.
	visits []sequenced[*stop]
}

// ReadSchedule reads the static feed in the directory or zip archive at path.
func ReadSchedule(path string) (schedule Schedule, err error) {
	err = readPath(path, func(files fs.FS) (err error) {
		schedule, err = readSchedule(files)
		return err
	})
	return schedule, err
}

func readSchedule(files fs.FS) (Schedule, error) {
	tables, err := findTables(files)
	if err != nil {
		return Schedule{}, err
	}
	f := &feed{files: files, tables: tables, stops: map[string]*stop{}, routes: map[string]*route{}}
	s := Schedule{stops: f.stops, trips: map[string]*scheduledTrip{}}
	err = f.readStops()
	// Only trips.txt is needed for the route_id of a trip.
	if err == nil && tables["routes.txt"] != "" {
		err = f.readRoutes(nil)
	}
	if err == nil {
		err = f.readTable("trips.txt", []string{"route_id", "trip_id"}, func(r *row) error {
			tripRoute := f.routes[r.get("route_id")]
			s.trips[r.get("trip_id")] = &scheduledTrip{routeID: r.get("route_id"), isRailReplacement: tripRoute != nil && isRailReplacement(r, tripRoute)}
			return nil
		})
	}
	if err == nil && tables["stop_times.txt"] != "" {
		err = f.readTable("stop_times.txt", []string{"trip_id", "stop_id", "stop_sequence"}, func(r *row) error {
			if entry, visited := s.trips[r.get("trip_id")], s.stops[r.get("stop_id")]; entry != nil && visited != nil {
				entry.visits = append(entry.visits, sequenced[*stop]{r.getInteger("stop_sequence"), visited})
			}
			return nil
		})
	}
	for _, entry := range s.trips {
		sortBySequence(entry.visits)
	}
	return s, err
}

func (s Schedule) getTrip(tripID string) *scheduledTrip {
	return cmp.Or(s.trips[tripID], &scheduledTrip{})
}

// GetRouteID returns "" for an unknown trip.
func (s Schedule) GetRouteID(tripID string) string { return s.getTrip(tripID).routeID }

// IsRailReplacement reports whether the trip is a bus or another service that replaces a train on its route.
func (s Schedule) IsRailReplacement(tripID string) bool { return s.getTrip(tripID).isRailReplacement }

// FindStopID returns "" unless the trip has exactly one stop with that stop_sequence.
func (s Schedule) FindStopID(tripID string, sequence int) string {
	var stopIDs []string
	for _, visited := range s.getTrip(tripID).visits {
		if visited.sequence == sequence {
			stopIDs = append(stopIDs, visited.value.id)
		}
	}
	if len(slices.Compact(stopIDs)) != 1 {
		return ""
	}
	return stopIDs[0]
}

// findLocation returns that of the stop's station, or nil.
func (s Schedule) findLocation(stopID string) *point {
	if s.stops[stopID] == nil {
		return nil
	}
	return s.stops[stopID].station.location
}
