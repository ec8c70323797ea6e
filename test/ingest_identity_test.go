package test

import (
	"context"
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

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/gtfs"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/ingest"
)

// ingestRecordings runs the command once on JSON feeds. It takes the properties of each feed's vehicles.
func (f *fixture) ingestRecordings(timestamp int, flags []string, feeds ...[]string) commandResult {
	arguments := append([]string{"ingest", "gtfs-realtime", "--address", f.Node("n2").ClientAddress()}, flags...)
	for _, vehicles := range feeds {
		path := filepath.Join(f.t.TempDir(), "vehicles.json")
		text := fmt.Sprintf(`{"header": {"timestamp": %d}, "entity": [{"vehicle": {%s}}]}`, 1_600_000_000+timestamp, strings.Join(vehicles, `}}, {"vehicle": {`))
		checkNoError(f.t, os.WriteFile(path, []byte(text), 0o600))
		arguments = append(arguments, path)
	}
	return f.runCommand(arguments...)
}

func formatSpurTrip(label, tripID, stopID, tripProperties string) string {
	return fmt.Sprintf(`"vehicle": {"label": %q}, "trip": {"routeId": "spur", "tripId": %q%s}, "stopId": %q`, label, tripID, tripProperties, stopID)
}

const ringVehicle = `"vehicle": {"id": "a"}, "trip": {"routeId": "ring"}, "stopId": "W"`

func TestIngestGivesDistinctTrainsDistinctKeys(t *testing.T) {
	f := startImportedRing(t)
	first, second := formatSpurTrip("East", "1", "E", ""), formatSpurTrip("East", "2", "T", "")
	f.ingestRecordings(0, nil, []string{first}).checkSuccess("written 1")
	f.waitForSpurReadings("East@east_E")
	f.ingestRecordings(1, nil, []string{first, second}).checkSuccess("written 2")
	f.waitForSpurReadings("East@1@east_E", "East@2@terminus_T")

	f.ingestRecordings(2, nil, []string{
		first, formatSpurTrip("", "3", "E", `, "startTime": "8:00:00"`), formatSpurTrip("", "3", "T", `, "startTime": "9:00:00"`),
		formatSpurTrip("", "4", "E", ""), formatSpurTrip("", "4", "T", ""),
	}).checkSuccess("written 3", "2 entities with different positions have the same identifiers")
	f.waitForSpurReadings("3@spur///8:00:00@east_E", "3@spur///9:00:00@terminus_T", "East@1@east_E", "East@2@terminus_T")
}

func TestIngestSeparatesAnIDOfTwoFeedsOnlyOnDistinctLines(t *testing.T) {
	f, train := startImportedRing(t), []string{formatSpurVehicle("a", "E", 0)}
	f.ingestRecordings(0, nil, train, train, []string{strings.Replace(ringVehicle, "ring", "bus", 1)}).checkSuccess("written 1")
	f.waitForSpurReadings("a@east_E")
	f.ingestRecordings(1, nil, train, []string{ringVehicle}).checkSuccess("written 2", "readings deleted 1")
	f.waitForSpurReadings("a@feed1@east_E")
}

func TestIngestKeepsTheTrainOfAFailedFeed(t *testing.T) {
	f := startImportedRing(t)
	f.ingestRecordings(0, nil, []string{formatSpurVehicle("a", "E", 0)}).checkSuccess("written 1")
	f.waitForSpurReadings("a@east_E")
	f.ingestRecordings(1, []string{filepath.Join(t.TempDir(), "missing.json")}, []string{ringVehicle})
	if f.readLocalCells("east_E")[spurStrip+"/position/a"].GetValue() == nil {
		t.Errorf("the train has been deleted from %s, expected it to stay while a feed fails", spurStrip)
	}
	f.ingestRecordings(1, nil, []string{ringVehicle}).checkSuccess("unchanged 1")
}

func TestIngestDeletesATrainWhoseIDABusShares(t *testing.T) {
	f := startImportedRing(t)
	var trains atomic.Pointer[[]byte]
	buses := encodeFeed(t, 0, strings.Replace(ringVehicle, "ring", "bus", 1))
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = response.Write(map[string][]byte{"/trains": *trains.Load(), "/buses": buses}[request.URL.Path])
	}))
	defer server.Close()
	trains.Store(new(encodeFeed(t, 0, formatSpurVehicle("a", "E", 0))))
	_, _, stop := f.startProgram(clustertest.BuildBinary(t), "ingest", "gtfs-realtime", server.URL+"/trains", server.URL+"/buses",
		"--interval", "50ms", "--max-age", "1s", "--address", f.Node("n0").ClientAddress())
	defer stop()
	f.waitForSpurReadings("a@east_E")
	trains.Store(new(encodeFeed(t, 0)))
	f.waitForSpurReadings()
}

func TestIngestRemovesATrainFromItsPreviousLine(t *testing.T) {
	f := startImportedRing(t)
	for timestamp := range 2 {
		f.ingestRecordings(2*timestamp, nil, []string{formatSpurVehicle("a", "E", 0)}).checkSuccess("written 1")
		f.waitForSpurReadings("a@east_E")
		// The first change of the line has no new timestamp.
		waitUntil(t, func() error {
			if f.ingestRecordings(3*timestamp, nil, []string{ringVehicle}); f.readLocalCells("east_E")[spurStrip+"/position/a"].GetValue() != nil {
				return fmt.Errorf("the train is still on %s", spurStrip)
			}
			return nil
		})
		f.waitForSpurReadings()
	}
}

func TestIngestShowsNoCancelledTrip(t *testing.T) {
	f, running := startImportedRing(t), formatSpurTrip("", "1", "E", "")
	f.ingestRecordings(0, nil, []string{running, formatSpurTrip("", "2", "T", "")}).checkSuccess("written 2")
	f.waitForSpurReadings("1@east_E", "2@terminus_T")
	const cancelled = `, "scheduleRelationship": "CANCELED"`
	f.ingestRecordings(1, nil, []string{
		running, formatSpurTrip("", "2", "T", cancelled), formatSpurTrip("", "3", "T", `, "schedule_relationship": "DELETED"`),
		formatSpurTrip("", "4", "", cancelled) + `, "position": {"latitude": 0, "longitude": 0.02}`,
	}).checkSuccess("2 trip is cancelled or deleted")
	f.waitForSpurReadings("1@east_E", "4@market-old_M")
}

func TestIngestResolvesTheStopSequence(t *testing.T) {
	f := startImportedRing(t)
	vehicles := []string{formatSpurTrip("", "local", "", "") + `, "currentStopSequence": 3`, formatSpurTrip("", "express", "", "") + `, "currentStopSequence": 3`}
	f.ingestRecordings(0, []string{"--schedule", ringFeedPath}, vehicles).checkSuccess("written 1", "1 current_stop_sequence without stop_id")
	f.waitForSpurReadings("local@terminus_T")
}

func TestIngestWritesAFeedWhileAnotherHangs(t *testing.T) {
	f := startImportedRing(t)
	var feed atomic.Pointer[[]byte]
	var hasTimedOut atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/hung" {
			<-request.Context().Done()
			hasTimedOut.Store(true)
			return
		}
		_, _ = response.Write(*feed.Load())
	}))
	defer server.Close()
	feed.Store(new(encodeFeed(t, 0, formatSpurVehicle("a", "E", 0))))
	_, _, stop := f.startProgram(clustertest.BuildBinary(t), "ingest", "gtfs-realtime", server.URL, server.URL+"/hung", "--interval", "50ms",
		"--address", f.Node("n0").ClientAddress())
	defer stop()
	f.waitForSpurReadings("a@east_E")
	feed.Store(new(encodeFeed(t, 0, formatSpurVehicle("a", "T", 0))))
	f.waitForSpurReadings("a@terminus_T")
	if hasTimedOut.Load() {
		t.Error("the train has moved only after the other fetch timed out")
	}
}

func TestIngestDoesNotWaitForAnUnlistedLine(t *testing.T) {
	f := startImportedRing(t)
	blockSpurReads := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if read, isRead := request.Any().(*sheafv1.ReadTileRequest); isRead && slices.Contains(read.Strips, spurStrip) {
				<-ctx.Done()
				return nil, connect.NewError(connect.CodeUnavailable, ctx.Err())
			}
			return next(ctx, request)
		}
	})
	path := filepath.Join(t.TempDir(), "vehicles.pb")
	checkNoError(t, os.WriteFile(path, encodeFeed(t, 0, ringVehicle), 0o600))
	store := f.connect(client.Config{CallOptions: []connect.ClientOption{connect.WithInterceptors(blockSpurReads)}})
	ingester := ingest.New(store, ingest.Options{Sources: []ingest.Source{ingest.Source(path)}, MaxAge: time.Minute})
	ctx, cancel := context.WithTimeout(f.ctx, hangTimeout)
	defer cancel()
	checkNoError(t, ingester.UpdateNetwork(ctx))
	if report := must(ingester.RunRound(ctx))(t); report.WrittenCount != 1 {
		t.Errorf("WrittenCount is %d, expected 1", report.WrittenCount)
	}
}

func TestIngestFindsEarlierReadingsWithALimitedToken(t *testing.T) {
	file, _, err := gtfs.ImportPath(ringFeedPath, gtfs.Options{Deployment: generate.Deployment{NodeCount: 3, MachineCount: 3}})
	checkNoError(t, err)
	f := startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, file), CredentialsDirectory: filepath.Join(t.TempDir(), "credentials")})
	token := f.runSecuredCommand("token", "create", "gateway", "--role", "write", "--tiles", "west_W").checkSuccess()
	directory, authority := t.TempDir(), must(os.ReadFile(filepath.Join(f.options.CredentialsDirectory, "ca.crt")))(t)
	checkNoError(t, os.WriteFile(filepath.Join(directory, "ca.crt"), authority, 0o600))
	checkNoError(t, os.WriteFile(filepath.Join(directory, "write.token"), []byte(token), 0o600))
	flags := []string{"--credentials", directory}
	f.ingestRecordings(0, flags, []string{ringVehicle}).checkSuccess("written 1")
	// Each run first asks a random tile of the line.
	for range 5 {
		f.ingestRecordings(0, flags, []string{ringVehicle}).checkSuccess("unchanged 1")
	}
}
