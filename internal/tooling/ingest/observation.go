package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/gtfs"
)

const (
	// maxClockSkew is how far in the future a timestamp may be. It would block the vehicle's observations for as long.
	maxClockSkew = 30 * time.Second
	maxKeyBytes  = 256
)

// The reasons for which a vehicle is skipped, besides those of gtfs.Network.
var (
	errInvalidKey = errors.New("no usable vehicle id, label or trip_id")
	errNoRoute    = errors.New("no route_id; --schedule finds it by trip_id")
	errTooOld     = errors.New("timestamp is older than --max-age")
	errInFuture   = errors.New("timestamp is in the future")
	errDuplicate  = errors.New("vehicle is listed again")
	errOutOfOrder = errors.New("timestamp is older than the stored one")
)

// observation is a vehicle of a feed on its line.
type observation struct {
	gtfs.Placement
	// timeMs is 0 if neither the vehicle nor its feed has a timestamp.
	timeMs uint64
}

// getKey returns "" unless the vehicle has an identifier that a key can hold.
func getKey(entity *realtime.FeedEntity) string {
	vehicle := entity.GetVehicle()
	key := cmp.Or(vehicle.GetVehicle().GetId(), vehicle.GetVehicle().GetLabel(), vehicle.GetTrip().GetTripId())
	if len(key) > maxKeyBytes || !utf8.ValidString(key) {
		return ""
	}
	return key
}

// convertTimestamp takes Unix seconds.
func convertTimestamp(seconds uint64) time.Time {
	return time.Unix(int64(min(seconds, math.MaxUint32)), 0)
}

// collectObservations adds the vehicles of feed to observations, and marks all of them as listed.
func (i *Ingester) collectObservations(feed *realtime.FeedMessage, now time.Time, observations map[string]observation, report *Report) {
	referenceTime, headerSeconds := now, feed.Header.GetTimestamp()
	if i.options.IsRecording && headerSeconds != 0 && convertTimestamp(headerSeconds).Before(now) {
		referenceTime = convertTimestamp(headerSeconds)
	}
	for _, entity := range feed.Entity {
		if entity.GetVehicle() == nil || entity.GetIsDeleted() {
			report.OtherEntityCount++
			continue
		}
		report.VehicleCount++
		key := getKey(entity)
		if key == "" {
			report.addSkipped(errInvalidKey, fmt.Sprintf("entity %.80q", entity.GetId()))
			continue
		}
		i.getVehicle(key).listedTime = now
		observed, detail, err := i.observeVehicle(entity.Vehicle, headerSeconds, referenceTime)
		earlier, isDuplicate := observations[key]
		if err == nil && (!isDuplicate || observed.timeMs > earlier.timeMs) {
			observations[key] = observed
		}
		if err == nil && isDuplicate {
			err = errDuplicate
		}
		if err != nil {
			report.addSkipped(err, fmt.Sprintf("vehicle %.80q%s", key, detail))
		}
	}
}

// observeVehicle describes in detail the values that have caused an error.
func (i *Ingester) observeVehicle(
	vehicle *realtime.VehiclePosition, headerSeconds uint64, referenceTime time.Time,
) (observed observation, detail string, err error) {
	routeID := cmp.Or(vehicle.GetTrip().GetRouteId(), i.options.RouteIDsByTripID[vehicle.GetTrip().GetTripId()])
	if routeID == "" {
		return observed, fmt.Sprintf(", trip_id %.80q", vehicle.GetTrip().GetTripId()), errNoRoute
	}
	longitude, latitude := float64(vehicle.GetPosition().GetLongitude()), float64(vehicle.GetPosition().GetLatitude())
	observed.Placement, err = i.network.Locate(routeID, vehicle.GetStopId(), longitude, latitude)
	if errors.Is(err, gtfs.ErrFarFromLine) {
		return observed, fmt.Sprintf(", route_id %.80q, latitude %.5f, longitude %.5f", routeID, latitude, longitude), err
	}
	if err != nil {
		return observed, fmt.Sprintf(", route_id %.80q, stop_id %.80q", routeID, vehicle.GetStopId()), err
	}
	seconds := cmp.Or(vehicle.GetTimestamp(), headerSeconds)
	switch age := referenceTime.Sub(convertTimestamp(seconds)); {
	case seconds != 0 && age > i.options.MaxAge:
		return observed, fmt.Sprintf(", %v old", age.Round(time.Second)), errTooOld
	case age < -maxClockSkew:
		return observed, fmt.Sprintf(", timestamp %d, expected Unix seconds near %d", seconds, referenceTime.Unix()), errInFuture
	}
	observed.timeMs = seconds * 1000
	return observed, "", nil
}
