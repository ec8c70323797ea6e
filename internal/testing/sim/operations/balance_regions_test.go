package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const arcNodeCount, arcTileCount = 9, 30

// startArcRing gives each node arcTileCount consecutive tiles of the ring, and makes its machine about two thirds busy.
func startArcRing(t *testing.T) *ring {
	file := addSites(makeRingFile(1, arcNodeCount, arcNodeCount*arcTileCount), 3)
	for index := range file.Tiles {
		file.Tiles[index].Node = file.Nodes[index/arcTileCount].Name
	}
	r := startRing(t, file, func(options *sim.Options) {
		options.DatagramCost, options.WriteCost, options.OutsideCostFactor = 150*time.Microsecond, time.Millisecond, 1.5
	})
	for _, tile := range file.Tiles {
		r.intervals[tile.Name] = slowInterval
	}
	r.RunFor(15 * time.Second)
	return r
}

func (r *ring) countSplitOverlaps() (count int) {
	isSplit := func(overlap topology.OverlapSpec) bool {
		return r.GetOwner(overlap.Tiles[0]) != r.GetOwner(overlap.Tiles[1])
	}
	for _, overlap := range r.Topology.File.Overlaps {
		if isSplit(overlap) {
			count++
		}
	}
	return count
}

// measureBusyShares returns those of the machines over the next 5 s.
func (r *ring) measureBusyShares() (shares []float64) {
	for _, n := range r.Nodes {
		shares = append(shares, -n.CPUTime.Seconds())
	}
	r.RunFor(5 * time.Second)
	for index, n := range r.Nodes {
		shares[index] = (shares[index] + n.CPUTime.Seconds()) * (1 + r.Options.OutsideCostFactor) / 5
	}
	return shares
}

// requireRelievedArcs requires that no machine is near saturation after a minute, and that the tiles still form few arcs.
func (r *ring) requireRelievedArcs() {
	r.t.Helper()
	r.RunFor(time.Minute)
	shares, splitCount := r.measureBusyShares(), r.countSplitOverlaps()
	r.t.Logf("busy shares %.2f, %d overlaps between nodes", shares, splitCount)
	r.require(slices.Max(shares) <= 0.9, "no machine to be over 90%% busy")
	totalShare := 0.0
	for _, share := range shares {
		totalShare += share
	}
	imbalance := slices.Max(shares) * float64(len(shares)) / totalShare
	r.require(imbalance <= 1.2, "the busiest node to be within 20%% of the mean, but it has %.2f times that", imbalance)
	r.require(splitCount <= 2*arcNodeCount, "at most %d overlaps between nodes", 2*arcNodeCount)
}

func TestSaturatedMachineShedsConnectedRegions(t *testing.T) {
	t.Parallel()
	r := startArcRing(t)
	for index := range arcTileCount {
		r.intervals[getTileName(index)] = slowInterval / 2
	}
	r.requireRelievedArcs()
}

func TestBusyPairStaysOnOneNode(t *testing.T) {
	t.Parallel()
	r := startArcRing(t)
	r.intervals["t14"], r.intervals["t15"] = writeInterval/2, writeInterval/2
	r.requireRelievedArcs()
	r.require(r.GetOwner("t14") == r.Nodes[0] && r.GetOwner("t15") == r.Nodes[0], "the busy neighbours to stay on n0")
}

func TestShortBulkWriteMovesNoOtherTile(t *testing.T) {
	t.Parallel()
	r := startArcRing(t)
	r.intervals["t14"], r.intervals["t15"] = writeInterval/4, writeInterval/4
	r.RunFor(12 * time.Second)
	r.intervals["t14"], r.intervals["t15"] = slowInterval, slowInterval
	r.RunFor(20 * time.Second)
	r.require(r.countOwned(r.Nodes[0]) == arcTileCount, "n0 to keep its %d tiles, but it has %d", arcTileCount, r.countOwned(r.Nodes[0]))
}
