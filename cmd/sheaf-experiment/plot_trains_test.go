package main

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/bench/trains"
)

func TestTrainsSamplesAreReadBack(t *testing.T) {
	path, loaded := filepath.Join(t.TempDir(), "run.csv"), trains.Sample{RunTime: 10 * time.Second}
	loaded.Latencies.Record(100 * time.Microsecond)
	if err := os.WriteFile(path, []byte(trains.SampleHeader+"\n"+trains.Sample{}.String()+"\n"+loaded.String()+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	points, err := readTrainsColumn(path, "p99_ms")
	if err != nil || len(points) != 2 || !math.IsNaN(points[0].Y) || points[1].X != 10 || points[1].Y != 0.1 {
		t.Errorf("points are %v with the error %v, expected NaN and then 0.1 ms at 10 s", points, err)
	}
}
