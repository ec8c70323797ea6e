package citysim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// addLine returns the next generation, with a line that alternates between 10 present tiles and 10 new ones.
func addLine(c *City) (*topology.Topology, error) {
	file := *c.Topology.File
	file.Generation, file.Tiles, file.Overlaps = file.Generation+1, slices.Clone(file.Tiles), slices.Clone(file.Overlaps)
	line := fmt.Sprint("new-line-", file.Generation)
	var stops []string
	for _, index := range c.Random.Perm(len(file.Tiles))[:10] {
		added := topology.TileSpec{Name: fmt.Sprint(line, "-", index), Node: file.Nodes[c.Random.IntN(len(file.Nodes))].Name}
		file.Tiles, stops = append(file.Tiles, added), append(stops, file.Tiles[index].Name, added.Name)
	}
	for index := range len(stops) - 1 {
		name := fmt.Sprint(line, "-border-", index)
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: name, Tiles: stops[index : index+2], Strips: []topology.StripSpec{{Name: name}, {Name: line}}})
	}
	return topology.Compile(&file)
}

// applyLine returns the simulated time until every node has the next generation and every tile an owner.
func applyLine(tb testing.TB, c *City) time.Duration {
	next, err := addLine(c)
	if err == nil {
		_, err = c.Apply(next, false)
	}
	if err != nil {
		tb.Fatal(err)
	}
	startedAt := c.Now()
	if !c.PollUntil(time.Minute, 20*time.Millisecond, func() bool {
		return !slices.ContainsFunc(c.Nodes, func(n *sim.Node) bool { return n.Local.Generation != next.File.Generation }) &&
			!slices.ContainsFunc(next.Routes, func(route topology.Route) bool { return c.GetOwner(route.Tile).GetOwnerEpoch(route.Tile) == 0 })
	}) {
		tb.Fatalf("generation %d is not everywhere after a minute; simulator error: %v", next.File.Generation, c.Err())
	}
	return c.Now() - startedAt
}

// startLoadedCity fails tb if a write fails.
func startLoadedCity(tb testing.TB, tileCount int) *City {
	settings, workload := sim.NewOptions(1), bench.NewWorkload(tileCount)
	// This is the time to compile the outline of 2,000 tiles. One key for each strip shortens the preload.
	settings.TaskLatency, workload.KeysPerStrip = sim.Latency{Min: 20 * time.Millisecond, Max: 60 * time.Millisecond}, 1
	c, err := Start(tb.Context(), generate.Options{TileCount: tileCount, Seed: 1}, settings, workload)
	if err != nil {
		tb.Fatal(err)
	}
	c.StartLoad(Clients{SendWrite: func(gateway *Gateway, write bench.Write) {
		gateway.SendWrites([]bench.Write{write}, func(_ node.WriteResults, err error) {
			if err != nil {
				tb.Errorf("write to tile %q: %v", write.Tile, err)
			}
		})
	}})
	c.RunFor(time.Second)
	return c
}

func TestNewLineReachesEveryNodeUnderLoad(t *testing.T) {
	if actual := applyLine(t, startLoadedCity(t, 60)); actual > 5*time.Second {
		t.Errorf("the apply took %v of simulated time, expected at most 5s", actual)
	}
}

// BenchmarkApply logs the simulated time of three applies on 2,000 nodes. It needs 25 GB of memory.
func BenchmarkApply(b *testing.B) {
	c := startLoadedCity(b, 2000)
	for b.Loop() {
		for range 3 {
			b.Logf("generation %d was everywhere after %v", c.Topology.File.Generation+1, applyLine(b, c))
			c.RunFor(time.Second)
		}
	}
}
