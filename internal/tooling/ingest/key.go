package ingest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// GTFS Realtime makes only a vehicle's id unique, and only within its feed. A label may be a destination, and a trip_id may
// run several times at once. So a vehicle has several possible keys, and takes the first that no other vehicle shares.

const maxKeyBytes = 256

func (l *listing) hasVehicleID() bool { return l.GetVehicle().GetId() != "" }

// getKey returns "" unless the vehicle has an identifier that a key can hold.
func (l *listing) getKey() string {
	if len(l.keys) == 0 || len(l.keys[l.keyIndex]) > maxKeyBytes || !utf8.ValidString(l.keys[l.keyIndex]) {
		return ""
	}
	return l.keys[l.keyIndex]
}

// isUsingKey is false for a vehicle without a line, such as a bus, unless it is a train of its feed that has left its route.
func (i *Ingester) isUsingKey(l *listing) bool {
	if l.hasLine || l.err == nil {
		return l.getKey() != ""
	}
	v := i.vehicles[l.getKey()]
	return v != nil && (l.hasVehicleID() || l.routeID == "") && slices.Contains(slices.Collect(maps.Values(v.feedIndexes)), l.feedIndex)
}

// getMostSpecificKey is equal for the listings that nothing tells apart.
func (l *listing) getMostSpecificKey() string { return l.keys[len(l.keys)-1] }

func formatFeedKey(vehicleID string, feedIndex int) string {
	return fmt.Sprintf("%s@feed%d", vehicleID, feedIndex+1)
}

// listTripKeys returns the possible keys of a vehicle without an id.
func (l *listing) listTripKeys() []string {
	trip, label, direction := l.GetTrip(), l.GetVehicle().GetLabel(), ""
	if trip.GetTripId() == "" && label == "" {
		return nil
	}
	if trip != nil && trip.DirectionId != nil {
		direction = strconv.FormatUint(uint64(*trip.DirectionId), 10)
	}
	details := strings.TrimRight(strings.Join([]string{l.routeID, direction, trip.GetStartDate(), trip.GetStartTime()}, "/"), "/")
	keys := []string{cmp.Or(label, trip.GetTripId())}
	if label != "" && trip.GetTripId() != "" {
		keys = append(keys, label+"@"+trip.GetTripId())
	}
	return append(keys, keys[len(keys)-1]+"@"+details)
}

// listAllListings returns those of each feed's last response, also if its last fetch has failed.
func (i *Ingester) listAllListings() (listings []*listing) {
	for _, feed := range i.feeds {
		listings = append(listings, feed.listings...)
	}
	return listings
}

// assignKeys sets the keys of listings, which are in i.feeds. The other listings there keep theirs until their feed responds.
func (i *Ingester) assignKeys(listings []*listing) {
	all := i.listAllListings()
	// Feeds that have one id on one route describe one vehicle.
	firstFeeds := map[[2]string]int{}
	for _, l := range slices.Backward(all) {
		firstFeeds[[2]string{l.GetVehicle().GetId(), l.routeID}] = l.feedIndex
	}
	for _, l := range listings {
		if id := l.GetVehicle().GetId(); id != "" {
			l.keys = []string{id, formatFeedKey(id, firstFeeds[[2]string{id, l.routeID}])}
		} else {
			l.keys = l.listTripKeys()
		}
		// A vehicle keeps its specific key when the other one leaves.
		for index, key := range l.keys {
			if v := i.vehicles[key]; v != nil && !v.isRetired && len(v.holders) > 0 {
				l.keyIndex = index
			}
		}
	}
	// A vehicle that has no line, such as a bus, takes no key from a train.
	all = slices.DeleteFunc(all, func(l *listing) bool { return len(l.keys) == 0 || !l.hasLine })
	for hasChanged := true; hasChanged; {
		hasChanged = false
		shared := listSharedKeys(all)
		for _, l := range listings {
			if l.keyIndex+1 < len(l.keys) && shared[l.keys[l.keyIndex]] {
				l.keyIndex, hasChanged = l.keyIndex+1, true
			}
		}
	}
}

// listSharedKeys returns the keys that distinct vehicles have selected or passed over.
func listSharedKeys(listings []*listing) map[string]bool {
	shared, firstListings := map[string]bool{}, map[string]*listing{}
	for _, l := range listings {
		for _, key := range l.keys[:l.keyIndex+1] {
			firstListings[key] = cmp.Or(firstListings[key], l)
			if firstListings[key].getMostSpecificKey() != l.getMostSpecificKey() {
				shared[key] = true
			}
		}
	}
	return shared
}

// retireKeys marks the keys that listings no longer use and those of cancelled trips, so that no vehicle is shown twice.
func (i *Ingester) retireKeys(listings, cancelled []*listing) {
	usedKeys := map[string]bool{}
	for _, l := range i.listAllListings() {
		if i.isUsingKey(l) {
			usedKeys[l.getKey()] = true
		}
	}
	retireKey := func(key string, successor *vehicle) {
		if v := i.vehicles[key]; v != nil && !usedKeys[key] {
			v.isListed, v.isRetired, v.successor = true, true, successor
		}
	}
	for _, l := range listings {
		if !i.isUsingKey(l) {
			continue
		}
		for _, key := range l.keys[:l.keyIndex] {
			retireKey(key, i.vehicles[l.getKey()])
		}
		if l.hasVehicleID() {
			retireKey(formatFeedKey(l.GetVehicle().GetId(), l.feedIndex), i.vehicles[l.getKey()])
		}
	}
	for _, l := range cancelled {
		// A vehicle with an id or a label outlasts its trip, and only counts as unlisted.
		if !l.hasVehicleID() && l.GetVehicle().GetLabel() == "" && i.feeds[l.feedIndex].isAuthoritative {
			for _, key := range l.listTripKeys() {
				retireKey(key, nil)
			}
		}
	}
}
