package gtfs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

func (f *feed) groupByParent() {
	for _, id := range slices.SortedFunc(maps.Keys(f.stops), compareIDs) {
		platform := f.stops[id]
		platform.station = platform
		for depth := 0; depth < maxParentDepth && f.stops[platform.station.parentID] != nil; depth++ {
			platform.station = f.stops[platform.station.parentID]
			platform.isGroupedByParent, platform.station.isGroupedByParent = true, true
		}
		if platform.station.location == nil {
			platform.station.location = platform.location
		}
	}
}

// groupByName joins the nearby stops of one name. A stop that no imported trip visits may join a station, but comes
// last, so that it neither links two stations nor takes a platform from one.
func (f *feed) groupByName() {
	ids := slices.SortedFunc(maps.Keys(f.stops), compareIDs)
	visitedIDs := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !f.stops[id].isVisited })
	otherIDs := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return f.stops[id].isVisited })
	stationsByName := map[string][]*stop{}
	for _, id := range slices.Concat(visitedIDs, otherIDs) {
		platform := f.stops[id]
		if platform.isGroupedByParent || platform.name == "" || platform.location == nil {
			continue
		}
		name := strings.ToLower(platform.name)
		if index := slices.IndexFunc(stationsByName[name], func(station *stop) bool {
			return station.location.computeDistance(*platform.location) <= maxPlatformDistance
		}); index >= 0 {
			platform.station = stationsByName[name][index]
		} else {
			stationsByName[name] = append(stationsByName[name], platform)
		}
	}
	// The lowest ID stands for a station, so that its tile's name does not depend on which platforms are in service.
	representatives := map[*stop]*stop{}
	for _, id := range ids {
		if platform := f.stops[id]; !platform.isGroupedByParent && (platform.isVisited || !platform.isVisitedByOtherRoute) {
			representatives[platform.station] = cmp.Or(representatives[platform.station], platform)
		}
	}
	for _, id := range ids {
		station := cmp.Or(representatives[f.stops[id].station], f.stops[id].station)
		f.stops[id].station = station
		station.memberIDs = append(station.memberIDs, id)
	}
	for _, entry := range f.trips {
		for index := 0; entry != nil && index < len(entry.visits); index++ {
			visited := &entry.visits[index].value
			visited.station = visited.station.station
		}
	}
}

// findStation returns the station of a stop that an imported trip visits. Faults in other stops are ignored.
func (f *feed) findStation(stopID string) (*stop, error) {
	if f.stops[stopID] == nil {
		return nil, fmt.Errorf("stop_id %.80q is not in stops.txt", stopID)
	}
	f.stops[stopID].isVisited = true
	station := f.stops[stopID].station
	switch hasParent := station.parentID != "" && station.parentID != station.id; {
	case hasParent && f.stops[station.parentID] == nil:
		return nil, fmt.Errorf("stop %.80q has parent_station %.80q, which is not in stops.txt", station.id, station.parentID)
	case hasParent:
		return nil, fmt.Errorf("the parent_station chain of stop %.80q in stops.txt has a cycle or more than %d parents", stopID, maxParentDepth)
	case station.location == nil:
		return nil, fmt.Errorf("stop %.80q has no stop_lat and stop_lon in stops.txt, or has the placeholder 0,0", stopID)
	}
	return station, nil
}
