package test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/ingest"
)

func TestRestartedIngestDeletesATrainOnceItsFeedOmitsIt(t *testing.T) {
	train := formatSpurVehicle("a", "E", 0)
	bus := strings.Replace(ringVehicle, "ring", "bus", 1)
	for name, test := range map[string]struct {
		vehicle string
		buses   []string
	}{
		"route without a line":          {vehicle: strings.Replace(train, "spur", "depot", 1)},
		"no route":                      {vehicle: `"vehicle": {"id": "a"}`},
		"unknown stop, bus with its id": {formatSpurVehicle("a", "unknown", 0), []string{bus}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startImportedRing(t)
			f.ingestRecordings(0, nil, []string{train}).checkSuccess("written 1")
			f.waitForSpurReadings("a@east_E")

			var trains atomic.Pointer[[]byte]
			trains.Store(new(encodeFeed(t, 0, test.vehicle)))
			buses := encodeFeed(t, 0, test.buses...)
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				_, _ = response.Write(map[string][]byte{"/trains": *trains.Load(), "/buses": buses}[request.URL.Path])
			}))
			defer server.Close()
			sources := []ingest.Source{ingest.Source(server.URL + "/trains"), ingest.Source(server.URL + "/buses")}
			ingester := ingest.New(f.connect(client.Config{}), ingest.Options{Sources: sources, MaxAge: time.Nanosecond, Interval: 50 * time.Millisecond})
			checkNoError(t, ingester.UpdateNetwork(f.ctx))
			ctx, cancel := context.WithTimeout(f.ctx, hangTimeout)
			defer cancel()
			countDeletes := func() int {
				// A round that places no vehicle returns an error.
				report, _ := ingester.RunRound(ctx)
				checkNoError(t, ctx.Err())
				return report.DeletedCount
			}
			for range 4 {
				if deletedCount := countDeletes(); deletedCount != 0 {
					t.Fatalf("DeletedCount is %d while the feed lists the train, expected 0", deletedCount)
				}
			}
			trains.Store(new(encodeFeed(t, 0)))
			for round := 0; countDeletes() == 0; round++ {
				if round == 50 {
					t.Fatal("the train remains 50 rounds after the feed has omitted it, expected a delete")
				}
			}
			f.waitForSpurReadings()
		})
	}
}
