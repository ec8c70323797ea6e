package controller

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// pacedFleet has the busy shares of real machines with the national load: from 0.5 to 0.82 with their own tiles, and half of that without.
type pacedFleet struct {
	*fleet
	// slowdowns multiplies the busy shares of some machines.
	slowdowns map[topology.NodeID]float64
}

func newPacedFleet(t *testing.T) *pacedFleet {
	addChain := func(file *topology.File) {
		for index := 1; index < len(file.Tiles); index++ {
			name := fmt.Sprint("o", index)
			tiles := []string{file.Tiles[index-1].Name, file.Tiles[index].Name}
			file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: name, Tiles: tiles, Strips: []topology.StripSpec{{Name: name}}})
		}
	}
	f := &pacedFleet{newRegionFleet(t, 0.005, addChain), map[topology.NodeID]float64{}}
	shares := map[topology.NodeID]float64{}
	for index := range regionMachineCount {
		shares[topology.NewNodeID(fmt.Sprint("n", index))] = 0.5 + 0.32*float64(5*index%21)/20
	}
	f.getBusyShare = func(node topology.NodeID, _ float64) float64 {
		ownedShare := float64(len(f.reports[node].Tiles)) / regionTileCount
		return min(shares[node]*max(f.slowdowns[node], 1)*(1+ownedShare)/2+0.02*f.random.NormFloat64(), 1)
	}
	return f
}

func (f *fleet) listReplicaSets() map[cell.TileID][3]topology.NodeID {
	sets := map[cell.TileID][3]topology.NodeID{}
	for route := range f.local.Routes.Values() {
		first, second := route.Replicas[1].ID, route.Replicas[2].ID
		sets[route.ID] = [3]topology.NodeID{route.Node.ID, min(first, second), max(first, second)}
	}
	return sets
}

func TestPacedMachinesWithSpareTimeKeepTheirTiles(t *testing.T) {
	t.Parallel()
	f := newPacedFleet(t)
	if f.runFor(2 * time.Minute); f.moveCount > 0 {
		t.Errorf("there were %d moves at busy shares of 0.5 to 0.82, expected none", f.moveCount)
	}
}

func TestBusyClusterKeepsTheTilesOfItsBusierMachines(t *testing.T) {
	t.Parallel()
	f := newPacedFleet(t)
	getBusyShare := f.getBusyShare
	f.getBusyShare = func(node topology.NodeID, load float64) float64 { return 0.275 + 0.77*getBusyShare(node, load) }
	if f.runFor(2 * time.Minute); f.moveCount > 0 {
		t.Errorf("there were %d moves at busy shares of 0.66 to 0.91, expected none", f.moveCount)
	}
}

func TestSlowMachineThatKeepsLosingATileIsRelieved(t *testing.T) {
	t.Parallel()
	f := newPacedFleet(t)
	f.slowdowns[topology.NewNodeID("n2")] = 2.2
	f.isCatchingUp = func(route *topology.Route, node *topology.Peer) bool { return route.Tile == "t80" && node.Name == "n2" }
	if f.runFor(time.Minute); f.countOwnedTiles("n2") > regionTileCount/2 {
		t.Errorf("the slow machine has %d tiles, expected at most %d", f.countOwnedTiles("n2"), regionTileCount/2)
	}
}

func TestReturningSiteCausesNoMoves(t *testing.T) {
	t.Parallel()
	f := newPacedFleet(t)
	f.RepairDelay = time.Hour
	f.runFor(warmUpDuration)
	f.silenceSite("s0")
	f.runFor(20 * time.Second)
	f.endSilences()
	f.slowdowns[topology.NewNodeID("n23")] = 2.2
	if f.runFor(40 * time.Second); f.moveCount > 0 {
		t.Errorf("there were %d moves within 40 s of the return, expected none", f.moveCount)
	}
}

func TestSlowMachineShedsFewTilesAtOnceAndGetsThemBack(t *testing.T) {
	t.Parallel()
	f := newPacedFleet(t)
	before, slow := f.listReplicaSets(), topology.NewNodeID("n2")
	f.slowdowns[slow] = 2.2
	for range 90 * time.Second / fleetStep {
		f.runFor(fleetStep)
		for _, node := range f.local.Nodes {
			// The last node also owns the cluster state.
			if f.reports != nil && node.Site != "s0" && len(f.reports[node.ID].Tiles) > regionTileCount+regionTileCount/4+1 {
				t.Fatalf("the backup %s owns %d tiles, expected at most a quarter more than %d", node.Name, len(f.reports[node.ID].Tiles), regionTileCount)
			}
		}
	}
	for tile, replicas := range f.listReplicaSets() {
		if owner := f.local.NodesByID[replicas[0]]; replicas != before[tile] && (before[tile][0] != slow || owner.Site != "s0" || slices.Contains(replicas[:], slow)) {
			t.Fatalf("tile %s has moved to %s, expected only those of n2 to leave it, within its site", f.local.GetRoute(tile).Tile, owner.Name)
		}
	}
	if count := f.countOwnedTiles("n2"); count > regionTileCount/4 {
		t.Fatalf("the slow machine has %d tiles, expected at most %d", count, regionTileCount/4)
	}
	clear(f.slowdowns)
	if f.runFor(minReturnDelay + time.Minute); !maps.Equal(f.listReplicaSets(), before) {
		t.Errorf("the machine has %d tiles after its recovery, expected every tile to have its first replicas again", f.countOwnedTiles("n2"))
	}
}

func TestMachineWithTheBusiestOverlapIsRelievedBeforeItSaturates(t *testing.T) {
	t.Parallel()
	f := newPacedFleet(t)
	// n4 and n25 both have a busy share of 0.82.
	pair := []cell.TileID{topology.NewTileID("t180"), topology.NewTileID("t181")}
	for route := range f.local.Routes.Values() {
		if route.Node.Name == "n4" {
			f.loads[route.ID] = 0.002
		}
	}
	f.loads[pair[0]], f.loads[pair[1]] = 0.2, 0.02
	f.runFor(time.Minute)
	owner := f.local.GetRoute(pair[0]).Node
	if share := f.getBusyShare(owner.ID, 0); share > 0.76 || f.local.GetRoute(pair[1]).Node != owner || f.countOwnedTiles("n25") != regionTileCount {
		t.Errorf("the busy tile is on %s with a busy share of %.2f, expected at most 0.76, its neighbour beside it, and no move from n25", owner.Name, share)
	}
}
