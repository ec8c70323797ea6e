package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const regionMachineCount, regionTileCount = 63, 40

// newRegionFleet returns three sites of one-core machines, which back each other up in threes. Each tile has load.
func newRegionFleet(t *testing.T, load float64, editors ...func(*topology.File)) *fleet {
	setBackups := func(file *topology.File) {
		for index := range file.Nodes {
			for _, offset := range []int{regionMachineCount / 3, 2 * regionMachineCount / 3} {
				file.Nodes[index].Backups = append(file.Nodes[index].Backups, file.Nodes[(index+offset)%regionMachineCount].Name)
			}
		}
	}
	f := newSiteFleet(t, 3, regionMachineCount, regionMachineCount, regionMachineCount*regionTileCount, 0, append(editors, setBackups)...)
	f.setLoads(load)
	return f
}

func (f *fleet) setLoads(load float64) {
	for tile := range f.loads {
		f.loads[tile] = load
	}
	f.reports = nil
}

func (f *fleet) countOwnedTiles(node string) (count int) {
	for route := range f.local.Routes.Values() {
		if route.Node.Name == node {
			count++
		}
	}
	return count
}

// measurePeakPartnerCount runs for duration, and returns the most partners that a node has had.
func (f *fleet) measurePeakPartnerCount(duration time.Duration) (peak int) {
	for range duration / time.Second {
		f.runFor(time.Second)
		isPair, counts := map[[2]topology.NodeID]bool{}, map[topology.NodeID]int{}
		for route := range f.local.Routes.Values() {
			running := slices.DeleteFunc(slices.Clone(route.Replicas), f.isSilent)
			for _, backup := range running[1:] {
				isPair[[2]topology.NodeID{running[0].ID, backup.ID}], isPair[[2]topology.NodeID{backup.ID, running[0].ID}] = true, true
			}
		}
		for pair := range isPair {
			counts[pair[0]]++
			peak = max(peak, counts[pair[0]])
		}
	}
	return peak
}

func TestEmptyMachineIsFilledFromFewPartners(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]float64{"idle": 0, "loaded": 0.006} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newRegionFleet(t, load, func(file *topology.File) {
				added := file.Nodes[0]
				added.Name, added.Machine, added.PeerAddress, added.ClientAddress = "added", "added", "127.0.0.1:900", "127.0.0.1:901"
				file.Nodes = append(file.Nodes, added)
			})
			peak := f.measurePeakPartnerCount(2 * time.Minute)
			if count := f.countOwnedTiles("added"); peak > partnersPerCore || count < regionTileCount*2/3 {
				t.Errorf("a node had %d partners and the added one has %d tiles, expected at most %d and at least %d", peak, count, partnersPerCore, regionTileCount*2/3)
			}
		})
	}
}

func TestRelievedMachineIsNotRefilledWhileIdle(t *testing.T) {
	t.Parallel()
	f := newRegionFleet(t, 0.005)
	for route := range f.local.Routes.Values() {
		if route.Node.Name == "n7" {
			f.loads[route.ID] = 0.02
		}
	}
	f.runFor(2 * time.Minute)
	keptCount, moveCount := f.countOwnedTiles("n7"), f.moveCount
	f.setLoads(0.00002)
	if f.runFor(2 * time.Minute); keptCount >= regionTileCount/2 || f.moveCount > moveCount {
		t.Errorf("n7 kept %d tiles under load, and %d moves followed without it, expected under %d and none", keptCount, f.moveCount-moveCount, regionTileCount/2)
	}
}

func TestSaturatedMachineWithLittleCPUTimeGetsNoTiles(t *testing.T) {
	t.Parallel()
	f := newRegionFleet(t, 0.006)
	for route := range f.local.Routes.Values() {
		if route.Node.Name == "n7" {
			f.loads[route.ID] = 0.0005
		}
	}
	f.getBusyShare = func(node topology.NodeID, load float64) float64 {
		if node == topology.NewNodeID("n7") {
			return 1
		}
		return 2.8 * load
	}
	for range 120 {
		if f.runFor(time.Second); f.countOwnedTiles("n7") > regionTileCount {
			t.Fatalf("n7 has %d tiles, expected at most its own %d", f.countOwnedTiles("n7"), regionTileCount)
		}
	}
}

// The busy shares are those of real machines, which batch more as their load rises.
func TestBusyPairLeavesAMachineWithMuchSteal(t *testing.T) {
	t.Parallel()
	f := newRegionFleet(t, 0.006, func(file *topology.File) {
		file.Overlaps = []topology.OverlapSpec{{Name: "busy", Tiles: []string{"t0", "t1"}, Strips: []topology.StripSpec{{Name: "busy"}}}}
	})
	pair := []*topology.Route{f.local.GetRoute(topology.NewTileID("t0")), f.local.GetRoute(topology.NewTileID("t1"))}
	for route := range f.local.Routes.Values() {
		if route.Node.Name == "n0" {
			f.loads[route.ID] = 0.001
		}
	}
	f.loads[pair[0].ID], f.loads[pair[1].ID] = 0.15, 0.02
	// The donor's first backup is saturated too.
	stolen := []topology.NodeID{pair[0].Replicas[0].ID, pair[0].Replicas[1].ID}
	f.getBusyShare = func(node topology.NodeID, load float64) float64 {
		if slices.Contains(stolen, node) {
			return 0.96
		}
		return 0.6 + 0.4*load
	}
	var owners [2][]string
	for range 2 * time.Minute / fleetStep {
		f.runFor(fleetStep)
		for index, route := range pair {
			owners[index] = slices.Compact(append(owners[index], f.local.GetRoute(route.ID).Node.Name))
		}
	}
	last := f.local.GetRoute(pair[0].ID).Node
	expected := []string{"n0", pair[0].Replicas[2].Name, last.Name}
	if !slices.Equal(owners[0], expected) || !slices.Equal(owners[1], expected) || last.Site != "s0" {
		t.Errorf("the pair had the owners %v, expected both to go through the second backup to another node of site s0", owners)
	}
}

// The district of the rush hour saturates each machine on its path for about 12 s. Tiles would arrive elsewhere as it ends.
func TestPassingRushHourMovesNoTile(t *testing.T) {
	t.Parallel()
	const districtTileCount, tilesPerSecond = 5 * regionTileCount, regionTileCount / 2
	f := newRegionFleet(t, 0.006)
	f.getBusyShare = func(_ topology.NodeID, load float64) float64 { return min(0.45+load, 1) }
	f.runFor(warmUpDuration)
	for second := range 40 {
		f.setLoads(0.006)
		for index := max(second*tilesPerSecond-districtTileCount, 0); index < second*tilesPerSecond; index++ {
			f.loads[topology.NewTileID(fmt.Sprint("t", index))] = 0.014
		}
		f.runFor(time.Second)
	}
	if f.moveCount > 0 {
		t.Errorf("there were %d moves, expected none", f.moveCount)
	}
}
