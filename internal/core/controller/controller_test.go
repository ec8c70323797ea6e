package controller

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestMassFailureIsRepairedAlthoughEveryCopyIsToASilentMachine(t *testing.T) {
	f := newFleet(t, 100, 100, 1000, 0.05)
	for index := range 10 {
		f.silenceMachine(fmt.Sprint("m", 10*index))
	}
	for f.moveCount == 0 && f.Clock.Now < time.Minute {
		f.runFor(fleetStep)
	}
	for placement := range f.state.Placements.Values() {
		if placement.Added != 0 {
			f.silenceMachine(f.local.NodesByID[placement.Added].Machine)
		}
	}
	f.runFor(time.Minute)
	for route := range f.local.Routes.Values() {
		if running := slices.DeleteFunc(slices.Clone(route.Replicas), f.isSilent); len(running) == topology.BackupCount {
			t.Fatalf("tile %s has one silent replica after a minute, expected a replacement", route.Tile)
		}
	}
}

func TestLargeClusterEvensItsLoadAndThenRests(t *testing.T) {
	f := newFleet(t, 100, 400, 1000, 0.3)
	before := f.measureImbalance()
	f.runFor(time.Minute)
	if after := f.measureImbalance(); before < 1.5 || after > 1.2 {
		t.Errorf("the busiest machine had %.2f times the mean load and now has %.2f, expected at least 1.5 and at most 1.2", before, after)
	}
	moveCount := f.moveCount
	if f.runFor(3 * time.Minute); f.moveCount-moveCount > moveCount/2 {
		t.Errorf("%d moves followed the %d of the first minute, expected at most half as many", f.moveCount-moveCount, moveCount)
	}
}

func TestEmptyMachineIsFilledAlthoughNoOtherIsOverloaded(t *testing.T) {
	f := newFleet(t, 20, 20, 2000, 0.3)
	for route := range f.local.Routes.Values() {
		if f.loads[route.ID] = 0.003; route.Node.Machine == "m7" {
			f.loads[route.ID] = 0
		}
	}
	f.runFor(time.Minute)
	f.buildReports()
	const mean = 0.003 * (1 + topology.BackupCount*backupLoadShare) * 1900 / 20
	if actual := float64(f.reports[topology.NewNodeID("n7")].Load) / 1e6; actual < 0.8*mean {
		t.Errorf("machine m7 has a load of %.3f cores, expected at least 80%% of the mean of %.3f", actual, mean)
	}
}

// BenchmarkController reports the share of a core that the controller of 1,000 machines and 20,000 tiles
// uses in the busiest 10 s of a minute, and in all of it. Run it with -cpu 1 to include garbage collection.
func BenchmarkController(b *testing.B) {
	scenarios := []struct {
		name string
		// silentCount machines fail in each of the first faultCount intervals.
		silentCount, faultCount int
	}{{"balancing", 0, 0}, {"repairs", 1, 6}, {"mass-failure", 150, 1}}
	for _, nodeCount := range []int{1000, 20_000} {
		for _, scenario := range scenarios {
			b.Run(fmt.Sprintf("nodes=%d/%s", nodeCount, scenario.name), func(b *testing.B) {
				const interval, intervalCount = 10 * time.Second, 6
				var f *fleet
				var peak time.Duration
				for b.Loop() {
					f = newFleet(b, 1000, nodeCount, 20_000, 0.3)
					for index := range intervalCount {
						for count := 0; index < scenario.faultCount && count < scenario.silentCount; count++ {
							f.silenceMachine(fmt.Sprint("m", 7*(10*index+count+1)%1000))
						}
						before := f.busyTime
						f.runFor(interval)
						peak = max(peak, f.busyTime-before)
					}
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(peak.Seconds()/interval.Seconds(), "peak-cores")
				b.ReportMetric(f.busyTime.Seconds()/f.Clock.Now.Seconds(), "cores")
				b.ReportMetric(float64(f.moveCount), "moves")
				b.ReportMetric(f.measureImbalance(), "imbalance")
			})
		}
	}
}

func TestMachineWhosePacketsCostMoreShedsLoad(t *testing.T) {
	f := newEvenFleet(t)
	f.getBusyShare = func(node topology.NodeID, load float64) float64 {
		if node == topology.NewNodeID("n7") {
			return 2.5 * load
		}
		return 1.5 * load
	}
	f.runFor(time.Minute)
	f.buildReports()
	if actual, mean := 2.5*float64(f.reports[topology.NewNodeID("n7")].Load)/1e6, 1.5*0.36; actual > startRatio*mean {
		t.Errorf("machine m7 has a busy share of %.2f, expected at most %v times the mean of %.2f", actual, startRatio, mean)
	}
}

func TestMovesThatGainNothingBackOff(t *testing.T) {
	f := newEvenFleet(t)
	// A node that batches less as it loses tiles keeps its load.
	runForInterval := func() {
		for range 15 {
			ownedCount := f.countOwnedTiles("n7")
			for route := range f.local.Routes.Values() {
				if f.loads[route.ID] = 0.0075; route.Node.Name == "n7" {
					f.loads[route.ID] = 0.42 / float64(ownedCount)
				}
			}
			f.reports = nil
			f.runFor(time.Second)
		}
	}
	roundCount := 0
	for f.Clock.Now < 6*time.Minute {
		moveCount := f.moveCount
		if runForInterval(); f.moveCount > moveCount {
			roundCount++
		}
	}
	if roundCount == 0 || roundCount > 4 {
		t.Errorf("tiles moved in %d of 24 intervals, expected 1 to 4", roundCount)
	}
}

func TestMovesThatGainNothingBackOffOnOneCore(t *testing.T) {
	f := newEvenFleet(t)
	// A node that batches less as it loses tiles stays as busy.
	f.getBusyShare = func(node topology.NodeID, _ float64) float64 {
		if node == topology.NewNodeID("n7") {
			return 0.9
		}
		return 0.6
	}
	roundCount, initialCount := 0, f.countOwnedTiles("n7")
	for f.Clock.Now < 6*time.Minute {
		moveCount := f.moveCount
		if f.runFor(15 * time.Second); f.moveCount > moveCount {
			roundCount++
		}
	}
	if ownedCount := f.countOwnedTiles("n7"); roundCount == 0 || roundCount > 4 || 3*ownedCount < initialCount {
		t.Errorf("tiles moved in %d of 24 intervals and n7 owns %d of %d, expected 1 to 4 and at least a third", roundCount, ownedCount, initialCount)
	}
}

func TestMostlyIdleMachinesKeepTheirTiles(t *testing.T) {
	f := newEvenFleet(t)
	for route := range f.local.Routes.Values() {
		f.loads[route.ID] = cmp.Or(map[string]float64{"m3": 0.001, "m7": 0.0045}[route.Node.Machine], 0.003)
	}
	f.getBusyShare = func(_ topology.NodeID, load float64) float64 { return 1.8 * load }
	if f.runFor(2 * time.Minute); f.moveCount > 0 {
		t.Errorf("there were %d moves at busy shares below 0.4, expected none", f.moveCount)
	}
}
