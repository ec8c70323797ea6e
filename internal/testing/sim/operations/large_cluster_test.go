package operations

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

var (
	largeMachineCount = flag.Int("machine-count", 24, "the machines of the large cluster, a multiple of 3")
	largeTileCount    = flag.Int("tile-count", 240, "the tiles of the large cluster")
)

// largeTileKeyCount gives a tile's log about 50 kB, like that of a tile of the national load.
const largeTileKeyCount = 50

// largeCluster is a ring without the promise checker, which encodes the whole state for each revision of each node.
type largeCluster struct{ ring }

func makeLargeFile(generation uint64) *topology.File {
	return makeBlockFile(generation, *largeMachineCount, *largeTileCount)
}

// makeBlockFile gives each node a run of tiles, and its two neighbours as backups.
func makeBlockFile(generation uint64, machineCount, tileCount int) *topology.File {
	file := makeRingFile(generation, machineCount, tileCount)
	for index := range file.Tiles {
		file.Tiles[index].Node = file.Nodes[index*machineCount/tileCount].Name
	}
	for index := range file.Nodes {
		count := len(file.Nodes)
		file.Nodes[index].Backups = []string{file.Nodes[(index+1)%count].Name, file.Nodes[(index+count-1)%count].Name}
	}
	return file
}

// measureStep requires that isDone holds within limit of simulated time.
func (c *largeCluster) measureStep(name string, limit time.Duration, isDone func() bool) {
	c.t.Helper()
	startTime, revision := c.Now(), c.State.GetRevision()
	c.require(c.PollUntil(limit, 100*time.Millisecond, isDone) && c.Err() == nil, "%s within %v; the error is %v", name, limit, c.Err())
	c.t.Logf("%s took %v and %d revisions", name, c.Now()-startTime, c.State.GetRevision()-revision)
}

func (c *largeCluster) measureOperation(name string, limit time.Duration, operation *sim.Operation) {
	c.t.Helper()
	c.measureStep(name, limit, func() bool { return operation.IsDone && c.hasRevisionEverywhere(c.State.Document.Revision) })
	c.require(operation.Err == nil, "%s to succeed; the error is %v", name, operation.Err)
}

func (c *largeCluster) hasRevisionEverywhere(revision uint64) bool {
	return !slices.ContainsFunc(c.Nodes, func(n *sim.Node) bool { return n.IsRunning() && n.Local.Revision < revision })
}

// isRedundant reports that every log has three built replicas on running nodes.
func (c *largeCluster) isRedundant() bool {
	isStopped := func(id topology.NodeID) bool { return !c.GetNodeByID(id).IsRunning() }
	return c.State != nil && !slices.ContainsFunc(c.State.Placements.ToSlice(), func(p *clusterstate.Placement) bool {
		return p.IsNew || p.Added != 0 || p.RemovalRevision != 0 || slices.ContainsFunc(p.Replicas, isStopped)
	})
}

func (c *largeCluster) writeEveryTile(name string, keyCount int) {
	pendingCount, value := len(c.Topology.Routes), cell.NewText(strings.Repeat("x", 1000))
	for _, route := range c.Topology.Routes {
		owner := c.GetOwner(route.Tile)
		request := &node.WriteRequest{Tile: owner.Local.TilesByName[route.Tile], Done: func(_ node.WriteResults, err error) {
			if pendingCount--; err != nil {
				c.Failf("write tile %s: %v", route.Tile, err)
			}
		}}
		for index := range keyCount {
			key := node.Key{Strip: request.Tile.StripsByName[route.Tile], Field: owner.Local.Fields[0], Name: fmt.Sprint(index)}
			request.Writes = append(request.Writes, node.Write{Key: key, Value: value})
		}
		owner.Submit(func(n *node.Node) { n.Write(request) })
	}
	c.measureStep(name, time.Second, func() bool { return pendingCount == 0 })
}

// With -v it logs the simulated time of each step. docs/reference/performance.md has the flags of a national network.
func TestOneControllerServesALargeCluster(t *testing.T) {
	options := sim.NewOptions(*seed)
	options.DiscardsDiskWrites = true
	options.Configure = func(config *node.Config) { config.RepairDelay = repairDelay }
	c := &largeCluster{ring{Cluster: sim.NewCluster(compile(t, makeLargeFile(1)), options), t: t}}
	c.StartAll()
	c.measureStep("the creation", 30*time.Second, func() bool { return c.isRedundant() && c.hasRevisionEverywhere(c.State.Revision) })
	c.writeEveryTile("the first writes", largeTileKeyCount)

	file := makeLargeFile(2)
	file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, "added")
	apply, err := c.Apply(compile(t, file), false)
	c.require(err == nil, "a valid file; the error is %v", err)
	c.measureOperation("an apply", 3*time.Second, apply)
	c.measureOperation("a drain", 10*time.Second, c.Control(controller.Command{Drain: "m1"}))
	c.measureOperation("the end of the drain", 3*time.Second, c.Control(controller.Command{Undrain: "m1"}))

	for index := 0; index < len(c.Nodes); index += 3 {
		c.GetNode(fmt.Sprint("n", index)).Crash()
	}
	c.measureStep("the repair of a third of the replicas", repairDelay+2*time.Minute, c.isRedundant)
	c.RunFor(5 * time.Second)
	c.writeEveryTile("the last writes", 1)
}
