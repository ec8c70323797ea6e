package citysim

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// countDividedOverlaps kills the first site, and returns how many overlaps within one of its nodes then lie between two nodes.
func countDividedOverlaps(t *testing.T, clusterVersion version.Cluster) (dividedCount int) {
	const nodeCount, tilesPerNode = 6, 80
	shape := generate.Options{Shape: generate.ShapeCity, TileCount: tilesPerNode * nodeCount, Seed: 1}
	shape.Deployment = generate.Deployment{NodeCount: nodeCount, MachineCount: nodeCount, SiteCount: 3, GroupsNeighbours: true}
	file, err := generate.Generate(shape)
	if err != nil {
		t.Fatal(err)
	}
	settings := sim.NewOptions(1)
	settings.DiscardsDiskWrites, settings.ClusterVersion = true, clusterVersion
	cluster, err := StartCluster(file, settings)
	if err != nil {
		t.Fatal(err)
	}
	cluster.RunFor(time.Second)
	for _, n := range cluster.Nodes {
		if n.Local.Self.Site == "s0" {
			n.Kill()
		}
	}
	cluster.RunFor(3 * time.Second)
	ownedCounts := map[*sim.Node]int{}
	for _, tile := range file.Tiles {
		ownedCounts[cluster.GetOwner(tile.Name)]++
	}
	for n, actual := range ownedCounts {
		if expected := tilesPerNode * 3 / 2; actual != expected {
			t.Errorf("version %d: %s owns %d tiles, expected %d", clusterVersion, n, actual, expected)
		}
	}
	for _, overlap := range file.Overlaps {
		first, second := overlap.Tiles[0], overlap.Tiles[1]
		if cluster.ListReplicas(first)[0] == cluster.ListReplicas(second)[0] && cluster.GetOwner(first) != cluster.GetOwner(second) {
			dividedCount++
		}
	}
	return dividedCount
}

func TestBackupsOfAFailedSiteKeepNeighboursTogether(t *testing.T) {
	t.Parallel()
	byName, byOverlaps := countDividedOverlaps(t, version.NeighbourRuns.Since-1), countDividedOverlaps(t, version.Highest)
	t.Logf("divided overlaps: %d by name, %d by overlaps", byName, byOverlaps)
	if limit := byName * 3 / 4; byOverlaps > limit {
		t.Errorf("the failover has divided %d overlaps, expected at most %d", byOverlaps, limit)
	}
}
