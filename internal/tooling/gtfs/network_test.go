package gtfs

import (
	"errors"
	"math"
	"testing"
)

func TestLocatePlacesVehiclesOnTheirLines(t *testing.T) {
	tests := []struct {
		routeID, stopID     string
		longitude, latitude float64
		expected            Placement
		expectedError       error
	}{
		{"spur", "", 0.0125, 0.001, Placement{Tile: "east_E", Strip: "line-x_spur", Position: -27799}, nil},
		{"spur", "E", 0.0175, 0, Placement{Tile: "market-old_M", Strip: "line-x_spur", Position: 27799}, nil},
		{"spur", "M2", 0, 0, Placement{Tile: "market-old_M", Strip: "line-x_spur", IsAtStop: true}, nil},
		{"ring", "N1", math.NaN(), 0, Placement{Tile: "placa-nord_N", Strip: "line-o_ring", IsAtStop: true}, nil},
		// The chainage increases from East to North, and jumps back between North and West.
		{"ring", "", 0.0025, 0.0075, Placement{Tile: "placa-nord_N", Strip: "line-o_ring", Position: -55598}, nil},
		{"ring", "", -0.0025, 0.0075, Placement{Tile: "placa-nord_N", Strip: "line-o_ring", Position: 55598}, nil},
		{"bus", "E", 0, 0, Placement{}, ErrUnknownRoute},
		{"spur", "", 0, 0, Placement{}, ErrNoLocation},
		{"spur", "Z", 0, 0, Placement{}, ErrUnknownStop},
		{"spur", "W", 0, 0, Placement{}, ErrStopOffLine},
		{"spur", "E", 0.015, 0.02, Placement{}, ErrFarFromLine},
	}
	file := importFixture(t, Options{})
	for _, hasRouteIDs := range []bool{true, false} {
		for _, overlap := range file.Overlaps {
			for index := 0; !hasRouteIDs && index < len(overlap.Strips); index++ {
				overlap.Strips[index].RouteID = ""
			}
		}
		network, err := NewNetwork(file)
		if err != nil || hasRouteIDs != (len(network.routesByID) == 3) {
			t.Fatalf("NewNetwork returned %v and error %v, expected three routes with an ID: %v", network, err, hasRouteIDs)
		}
		for _, test := range tests {
			actual, err := network.Locate(Vehicle{RouteID: test.routeID, StopID: test.stopID, Longitude: test.longitude, Latitude: test.latitude}, Schedule{})
			if difference := actual.Position - test.expected.Position; max(difference, -difference) <= 1 {
				actual.Position = test.expected.Position
			}
			if actual != test.expected || !errors.Is(err, test.expectedError) {
				t.Errorf("Locate returned %+v and error %v for %+v", actual, err, test)
			}
		}
	}
}
