package trains

import (
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

var corridor = generate.Options{Shape: generate.ShapeCorridor, TileCount: 6, Deployment: generate.Deployment{NodeCount: 3}}

func TestEveryTripArrivesWhileKeysArePurged(t *testing.T) {
	cluster, err := bench.StartLocalCluster(t.Context(), bench.LocalOptions{
		BinaryPath: clustertest.BuildBinary(t), ParentDirectory: t.TempDir(), Generate: corridor, NodeFlags: []string{"--purge-delay", "100ms"},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	options := Options{TripCount: 300, RestartCount: 3, Duration: 3 * time.Second, SampleInterval: 200 * time.Millisecond, Timeout: time.Minute}
	var samples []Sample
	if err := Run(t.Context(), cluster, options, func(sample Sample) { samples = append(samples, sample) }); err != nil {
		t.Fatal(err)
	}
	if first := samples[0]; first.CellCount != 0 || first.ResidentBytes == 0 || first.DiskBytes == 0 {
		t.Errorf("the first sample is %v, expected memory and disk, and no cell", first)
	}
}

func TestChecksFindWrongAnswers(t *testing.T) {
	file, err := generate.Generate(corridor)
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	// The cells are those of trip 0 on the border between t0 and t1, as t1 shows them.
	l := newLine(compiled, 1)
	key, border, position := l.trips[0].formatKey(), l.getBorderStrip(0).Name, l.computePosition(&l.trips[0], 0, 1)
	newCell := func(strip, origin string, value *sheafv1.Value) *sheafv1.Cell {
		return &sheafv1.Cell{Strip: strip, Key: key, Value: value, Deleted: value == nil, Version: &sheafv1.Version{Origin: origin}}
	}
	newEvent := func(cells ...*sheafv1.Cell) *sheafv1.WatchEvent {
		return &sheafv1.WatchEvent{Status: sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED, Cells: cells}
	}
	offered, control, purge := newCell(border, "t0", client.Integer(position)), newCell(lineStrip, "t0", client.Text("t0")), &sheafv1.Cell{Strip: border, Key: key}
	conflicting, emptySnapshot := newCell(border, "t0", client.Integer(position)), newEvent()
	conflicting.Conflicts, emptySnapshot.Snapshot = []*sheafv1.Conflict{{}}, true
	for name, test := range map[string]struct {
		sentCount     int32
		events        []*sheafv1.WatchEvent
		expectedError string
	}{
		"purge without its delete": {2, []*sheafv1.WatchEvent{newEvent(offered, control), newEvent(purge)}, ""},
		"wrong value":              {1, []*sheafv1.WatchEvent{newEvent(newCell(border, "t0", client.Integer(position+1)), control)}, "is not the result"},
		"conflict":                 {1, []*sheafv1.WatchEvent{newEvent(conflicting, control)}, "is not the result"},
		"half a request":           {1, []*sheafv1.WatchEvent{newEvent(offered)}, "the other write"},
		"purge of a live key":      {1, []*sheafv1.WatchEvent{newEvent(offered, control), newEvent(purge)}, "is not the result"},
		"snapshot lacks a key":     {1, []*sheafv1.WatchEvent{newEvent(offered, control), emptySnapshot}, "is not the result"},
		"value after its purge":    {2, []*sheafv1.WatchEvent{newEvent(purge), newEvent(offered, control)}, "after an agreed event"},
	} {
		l.trips[0].sentCount.Store(test.sentCount)
		view, actualError := newBorderView(l, 0, 1), ""
		for _, event := range test.events {
			if _, err := view.applyEvent(event); err != nil {
				actualError = err.Error()
			}
		}
		if !strings.Contains(actualError, test.expectedError) || (actualError == "") != (test.expectedError == "") {
			t.Errorf("%s: error is %q, expected %q", name, actualError, test.expectedError)
		}
	}

	l.trips[0].sentCount.Store(1)
	if l.checkRead(0, 1, []int32{1}, nil) == nil || l.checkRead(0, 1, []int32{1}, []*sheafv1.Cell{offered, control}) != nil {
		t.Error("expected a read to need the key whose write was acknowledged")
	}
	l.trips[0].sentCount.Store(2)
	if l.checkRead(0, 1, []int32{2}, []*sheafv1.Cell{offered}) == nil || l.checkRead(0, 1, []int32{2}, nil) != nil {
		t.Error("expected a read to lack the value whose delete was acknowledged")
	}
}
