//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"testing/fstest"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/gtfs"
)

// simulateCrossingBranch places a train of the track from J to E where that crosses the straight segment from J to N.
// The static feed has no shapes. The control gives the train its stop_id.
func simulateCrossingBranch(t *testing.T, hasTrigger bool) string {
	files := fstest.MapFS{}
	for name, text := range map[string]string{
		"stops.txt":      "stop_id,stop_lat,stop_lon\nJ,1,0\nN,1.008,0\nE,1.01,0.014\n",
		"routes.txt":     "route_id,route_type\nA,2\n",
		"trips.txt":      "route_id,trip_id\nA,north\nA,east\n",
		"stop_times.txt": "trip_id,stop_id,stop_sequence\nnorth,J,1\nnorth,N,2\neast,J,1\neast,E,2\n",
	} {
		files[name] = &fstest.MapFile{Data: []byte(text)}
	}
	file, _, err := gtfs.Import(files, gtfs.Options{})
	if err != nil {
		t.Fatal(err)
	}
	network, err := gtfs.NewNetwork(file)
	if err != nil {
		t.Fatal(err)
	}
	vehicle := gtfs.Vehicle{RouteID: "A", Latitude: 1.006}
	if !hasTrigger {
		vehicle.StopID = "E"
	}
	if placement, _ := network.Locate(vehicle, gtfs.Schedule{}); placement.Tile == "N" {
		return fmt.Sprintf("the train between J and E is at %+v", placement)
	}
	return ""
}
