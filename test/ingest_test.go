package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/gtfs"
)

const ringFeedPath, spurStrip = "../internal/tooling/gtfs/testdata/ring", "line-x_spur"

func startImportedRing(t *testing.T) *fixture {
	file, _, err := gtfs.ImportPath(ringFeedPath, gtfs.Options{Deployment: generate.Deployment{NodeCount: 3, MachineCount: 3}})
	checkNoError(t, err)
	return startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, file)})
}

// encodeFeed takes the JSON properties of each VehiclePosition.
func encodeFeed(t *testing.T, timestamp int64, vehicles ...string) []byte {
	entities := []string{`{"id": "notice", "alert": {}}`}
	for index, vehicle := range vehicles {
		entities = append(entities, fmt.Sprintf(`{"id": "%d", "vehicle": {%s}}`, index, vehicle))
	}
	text := fmt.Sprintf(`{"header": {"gtfsRealtimeVersion": "2.0", "timestamp": %d}, "entity": [%s]}`, timestamp, strings.Join(entities, ","))
	feed := new(realtime.FeedMessage)
	checkNoError(t, protojson.Unmarshal([]byte(text), feed))
	return must(proto.Marshal(feed))(t)
}

func formatSpurVehicle(id, stopID string, timestamp int64) string {
	return fmt.Sprintf(`"vehicle": {"id": %q}, "trip": {"routeId": "spur"}, "stopId": %q, "timestamp": %d`, id, stopID, timestamp)
}

// waitForSpurReadings takes each reading as KEY@TILE, in order.
func (f *fixture) waitForSpurReadings(expected ...string) {
	f.t.Helper()
	waitUntil(f.t, func() error {
		response, err := f.store.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: "market-old_M", Strips: []string{spurStrip}})
		var actual []string
		for _, cell := range response.GetCells() {
			if !cell.Deleted {
				actual = append(actual, cell.Key+"@"+cell.Version.Origin)
			}
			for _, other := range cell.Conflicts {
				if !other.Deleted {
					actual = append(actual, cell.Key+"@"+other.Version.Origin)
				}
			}
		}
		if slices.Sort(actual); err == nil && !slices.Equal(actual, expected) {
			return fmt.Errorf("the readings are %q, expected %q", actual, expected)
		}
		return err
	})
}

func TestIngestReportsEachFaultOfARecording(t *testing.T) {
	const recordedAt = 1_600_000_000
	f, path := startImportedRing(t), filepath.Join(t.TempDir(), "vehicles.pb")
	runIngest := func(feed []byte, flags ...string) commandResult {
		checkNoError(t, os.WriteFile(path, feed, 0o600))
		return f.runCommand(append([]string{"ingest", "gtfs-realtime", path, "--address", f.Node("n2").ClientAddress()}, flags...)...)
	}
	f.write("terminus_T", client.Put(spurStrip, generate.FieldPosition, "other", client.Integer(5)))
	feed := encodeFeed(t, recordedAt, formatSpurVehicle("a", "E", 0), formatSpurVehicle("a", "T", recordedAt-9),
		formatSpurVehicle("old", "E", recordedAt-7200), formatSpurVehicle("future", "E", recordedAt*1000),
		formatSpurVehicle("lost", "Z", 0), formatSpurVehicle("", "E", 0),
		`"trip": {"tripId": "local"}, "position": {"latitude": 0, "longitude": 0.0225}`)
	runIngest(feed).checkSuccess("vehicles 7: written 1 (without coordinates 1", "skipped 6", "1 vehicle is listed again",
		`1 unknown stop_id (such as vehicle "lost", route_id "spur", stop_id "Z")`, "2h0m0s old", "1 timestamp is in the future",
		"1 no usable vehicle id", "1 no route_id; --schedule")
	runIngest(feed, "--schedule", ringFeedPath, "--json").checkSuccess(`"writtenCount":1,"atStopCount":0`, `"unchangedCount":1`)
	f.waitForSpurReadings("a@east_E", "local@market-old_M", "other@terminus_T")
	if cell := f.readLocalCells("market-old_M")[spurStrip+"/position/local"]; cell.Value.GetInteger() != -27799 || cell.ObservedAtMs != recordedAt*1000 {
		t.Errorf("the cell is {%v}, expected the position -27799 and the header's time", cell)
	}

	runIngest(encodeFeed(t, recordedAt+10, formatSpurVehicle("a", "T", 0))).checkSuccess("written 1", "readings deleted 1")
	runIngest(feed).checkFailure("no vehicle was placed")
	f.waitForSpurReadings("a@terminus_T", "local@market-old_M", "other@terminus_T")
	runIngest([]byte("<html>")).checkFailure("expected a GTFS Realtime FeedMessage")
}

func TestIngestFollowsAURLThroughOutages(t *testing.T) {
	f := startImportedRing(t)
	var feed atomic.Pointer[[]byte]
	var refusalCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if data := feed.Load(); data != nil {
			_, _ = response.Write(*data)
			return
		}
		refusalCount.Add(1)
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	// Without timestamps, no vehicle is too old for a short --max-age.
	feed.Store(new(encodeFeed(t, 0, formatSpurVehicle("a", "E", 0), formatSpurVehicle("b", "E", 0))))
	_, _, stop := f.startProgram(clustertest.BuildBinary(t), "ingest", "gtfs-realtime", server.URL, "--interval", "50ms", "--max-age", "100ms",
		"--address", f.Node("n0").ClientAddress())
	defer stop()
	f.waitForSpurReadings("a@east_E", "b@east_E")

	feed.Store(nil)
	clustertest.WaitUntil(t, "the outage outlasts --max-age", func() bool { return refusalCount.Load() > 5 })
	f.waitForSpurReadings("a@east_E", "b@east_E")

	f.waitUntilRedundant()
	f.selectNodes("n0").Kill()
	feed.Store(new(encodeFeed(t, 0, formatSpurVehicle("a", "M", 0))))
	f.waitForSpurReadings("a@market-old_M")

	// One refused write does not cost the others of its tile.
	later := client.Put(spurStrip, generate.FieldPosition, "c", client.Integer(5))
	later.ObservedAtMs = uint64(time.Now().Add(9 * time.Minute).UnixMilli())
	f.write("terminus_T", later)
	feed.Store(new(encodeFeed(t, 0, formatSpurVehicle("c", "T", time.Now().Unix()+25), formatSpurVehicle("a", "T", 0))))
	f.waitForSpurReadings("a@terminus_T", "c@terminus_T")
}
