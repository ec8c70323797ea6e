package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/gtfs"
)

// maxClockSkew is how far in the future a timestamp may be. It would block the vehicle's observations for as long.
const maxClockSkew = 30 * time.Second

// The reasons for which a vehicle is skipped, besides those of gtfs.Network.
var (
	errInvalidKey = errors.New("no usable vehicle id, label or trip_id")
	errNoRoute    = errors.New("no route_id; --schedule finds it by trip_id")
	errNoStop     = errors.New("current_stop_sequence without stop_id; --schedule finds it if it has the trip")
	errCancelled  = errors.New("trip is cancelled or deleted, and has no coordinates")
	errNotRail    = errors.New("trip_route_type of the trip is not rail")
	errAmbiguous  = errors.New("entities with different positions have the same identifiers")
	errTooOld     = errors.New("timestamp is older than --max-age")
	errInFuture   = errors.New("timestamp is in the future")
	errDuplicate  = errors.New("vehicle is listed again")
	errOutOfOrder = errors.New("timestamp is older than the stored one")
)

var scheduledRelationships = []realtime.TripDescriptor_ScheduleRelationship{realtime.TripDescriptor_SCHEDULED, realtime.TripDescriptor_UNSCHEDULED}

// observation is a vehicle of a feed on its line.
type observation struct {
	gtfs.Placement
	// timeMs is 0 if neither the vehicle nor its feed has a timestamp.
	timeMs uint64
}

// convertTimestamp takes Unix seconds.
func convertTimestamp(seconds uint64) time.Time {
	return time.Unix(int64(min(seconds, math.MaxUint32)), 0)
}

// listing is a vehicle position in the response of a feed.
type listing struct {
	*realtime.VehiclePosition
	entityID  string
	feedIndex int
	routeID   string
	// hasLine is set if routeID has a line strip.
	hasLine bool
	// keys holds the possible keys, the least specific first. keyIndex selects one.
	keys     []string
	keyIndex int

	observed observation
	// err is the reason for which the vehicle is skipped, and detail describes the values that have caused it.
	err    error
	detail string
}

func (l *listing) describeVehicle() gtfs.Vehicle {
	return gtfs.Vehicle{
		RouteID: l.routeID, TripID: l.GetTrip().GetTripId(), StopID: l.GetStopId(),
		Longitude: float64(l.GetPosition().GetLongitude()), Latitude: float64(l.GetPosition().GetLatitude()),
	}
}

// readListings returns the vehicles of a response, and apart from them the cancelled trips.
func (i *Ingester) readListings(result fetchResult, now time.Time, report *Report) (listings, cancelled []*listing) {
	referenceTime, headerSeconds := now, result.feed.Header.GetTimestamp()
	if i.options.IsRecording && headerSeconds != 0 && convertTimestamp(headerSeconds).Before(now) {
		referenceTime = convertTimestamp(headerSeconds)
	}
	for _, entity := range result.feed.Entity {
		if entity.GetVehicle() == nil || entity.GetIsDeleted() {
			report.OtherEntityCount++
			continue
		}
		report.VehicleCount++
		trip := entity.Vehicle.GetTrip()
		l := &listing{VehiclePosition: entity.Vehicle, entityID: entity.GetId(), feedIndex: result.feedIndex}
		l.routeID = cmp.Or(trip.GetRouteId(), i.options.Schedule.GetRouteID(trip.GetTripId()))
		l.hasLine = l.routeID != "" && i.network.HasRoute(l.routeID)
		relationship := trip.GetScheduleRelationship()
		if (relationship == realtime.TripDescriptor_CANCELED || relationship == tripDeleted) && !l.describeVehicle().HasCoordinates() {
			report.addSkipped(errCancelled, fmt.Sprintf("trip_id %.80q", trip.GetTripId()))
			cancelled = append(cancelled, l)
			continue
		}
		l.observed, l.detail, l.err = i.observeVehicle(l, headerSeconds, referenceTime)
		listings = append(listings, l)
	}
	return listings, cancelled
}

// readResults returns the vehicles and cancelled trips of results, and counts every known vehicle as omitted.
func (i *Ingester) readResults(results []fetchResult, now time.Time, report *Report) (listings, cancelled []*listing) {
	for _, result := range results {
		if result.feed != nil {
			feedListings, feedCancelled := i.readListings(result, now, report)
			i.feeds[result.feedIndex].listings = feedListings
			listings, cancelled = append(listings, feedListings...), append(cancelled, feedCancelled...)
		}
		i.recordResult(result, now)
	}
	return listings, cancelled
}

// collectObservations returns the vehicles of listings by key, and records that they are listed.
func (i *Ingester) collectObservations(listings, cancelled []*listing, report *Report) map[string]observation {
	i.assignKeys(listings)

	observations, listingsByKey := map[string]observation{}, map[string][]*listing{}
	var keys []string
	for _, l := range listings {
		key := l.getKey()
		if key == "" {
			report.addSkipped(errInvalidKey, fmt.Sprintf("entity %.80q", l.entityID))
			continue
		}
		if i.isUsingKey(l) {
			v := i.getVehicle(key)
			v.isListed, v.isRetired, v.successor = true, false, nil
			clear(v.unlistedDurations)
			if l.err == nil {
				v.feedIndexes[l.observed.Strip] = l.feedIndex
			}
		}
		if l.err != nil {
			report.addSkipped(l.err, fmt.Sprintf("vehicle %.80q%s", key, l.detail))
		} else if listingsByKey[key] = append(listingsByKey[key], l); len(listingsByKey[key]) == 1 {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		skippedCount, reason := len(listingsByKey[key]), errAmbiguous
		if latest, isUnambiguous := selectObservation(listingsByKey[key]); isUnambiguous {
			observations[key], skippedCount, reason = latest, skippedCount-1, errDuplicate
		}
		for range skippedCount {
			report.addSkipped(reason, fmt.Sprintf("vehicle %.80q", key))
		}
	}
	i.retireKeys(listings, cancelled)
	return observations
}

// selectObservation returns the latest of listings with one key, unless one feed has it at two positions and may mean two vehicles.
func selectObservation(listings []*listing) (_ observation, isUnambiguous bool) {
	latest := slices.MaxFunc(listings, func(a, b *listing) int { return cmp.Compare(a.observed.timeMs, b.observed.timeMs) })
	return latest.observed, !slices.ContainsFunc(listings, func(other *listing) bool {
		isEarlierReport := latest.hasVehicleID() && other.observed.timeMs < latest.observed.timeMs
		return other.feedIndex == latest.feedIndex && other.observed.Placement != latest.observed.Placement && !isEarlierReport
	})
}

// observeVehicle describes in detail the values that have caused an error.
func (i *Ingester) observeVehicle(l *listing, headerSeconds uint64, referenceTime time.Time) (observed observation, detail string, err error) {
	vehicle := l.describeVehicle()
	hasOnlySequence := vehicle.StopID == "" && l.CurrentStopSequence != nil
	// The stops of an added or replacement trip differ from those in the schedule.
	if relationship := l.GetTrip().GetScheduleRelationship(); hasOnlySequence && slices.Contains(scheduledRelationships, relationship) {
		vehicle.StopID = i.options.Schedule.FindStopID(vehicle.TripID, int(l.GetCurrentStopSequence()))
	}
	switch {
	case vehicle.RouteID == "":
		return observed, fmt.Sprintf(", trip_id %.80q", vehicle.TripID), errNoRoute
	case i.options.Schedule.IsRailReplacement(vehicle.TripID):
		return observed, fmt.Sprintf(", trip_id %.80q", vehicle.TripID), errNotRail
	}
	observed.Placement, err = i.network.Locate(vehicle, i.options.Schedule)
	if errors.Is(err, gtfs.ErrNoLocation) && hasOnlySequence {
		return observed, fmt.Sprintf(", trip_id %.80q, current_stop_sequence %d", vehicle.TripID, l.GetCurrentStopSequence()), errNoStop
	}
	if err != nil && vehicle.HasCoordinates() {
		return observed, fmt.Sprintf(", route_id %.80q, latitude %.5f, longitude %.5f", vehicle.RouteID, vehicle.Latitude, vehicle.Longitude), err
	}
	if err != nil {
		return observed, fmt.Sprintf(", route_id %.80q, stop_id %.80q", vehicle.RouteID, vehicle.StopID), err
	}
	seconds := cmp.Or(l.GetTimestamp(), headerSeconds)
	switch age := referenceTime.Sub(convertTimestamp(seconds)); {
	case seconds != 0 && age > i.options.MaxAge:
		return observed, fmt.Sprintf(", %v old", age.Round(time.Second)), errTooOld
	case age < -maxClockSkew:
		return observed, fmt.Sprintf(", timestamp %d, expected Unix seconds near %d", seconds, referenceTime.Unix()), errInFuture
	}
	observed.timeMs = seconds * 1000
	return observed, "", nil
}
