package operations

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const (
	stepTimeout = 30 * time.Second
	repairDelay = 5 * time.Second
	// writeInterval is the time between two writes of one tile.
	writeInterval = 20 * time.Millisecond
)

var seed = flag.Uint64("seed", 1, "the seed of every simulated cluster")

// ring is a cluster whose tiles form a ring of overlaps, each with a client that writes continually.
type ring struct {
	*sim.Cluster
	t       *testing.T
	checker *promise.Checker
	// lastAckAt and longestGap describe each tile's acknowledgements. intervals overrides writeInterval.
	lastAckAt, longestGap, intervals map[string]time.Duration
	isStopping                       bool
}

func getTileName(index int) string { return fmt.Sprint("t", index) }

// addNode adds node n<index> on machine m<index>.
func addNode(file *topology.File, index int) {
	file.Nodes = append(file.Nodes, topology.NodeSpec{
		Name: fmt.Sprint("n", index), Machine: fmt.Sprint("m", index), PeerAddress: fmt.Sprint("127.0.0.1:", 7000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 17000+index),
	})
}

// addOverlap adds an overlap and a strip that are both named after the tiles.
func addOverlap(file *topology.File, first, second string) {
	name := first + "-" + second
	file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: name, Tiles: []string{first, second}, Strips: []topology.StripSpec{{Name: name}}})
}

// makeRingFile deals the tiles to the nodes in turn.
func makeRingFile(generation uint64, nodeCount, tileCount int) *topology.File {
	file := &topology.File{FormatVersion: topology.FormatVersion, ClusterID: "ring", Generation: generation, Fields: []topology.FieldSpec{{Name: "note", Type: "text"}}}
	for index := range nodeCount {
		addNode(file, index)
	}
	for index := range tileCount {
		name := getTileName(index)
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: name, Node: file.Nodes[index%nodeCount].Name, PrivateStrips: []string{name}})
		addOverlap(file, name, getTileName((index+1)%tileCount))
	}
	return file
}

func compile(t testing.TB, file *topology.File) *topology.Topology {
	t.Helper()
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

// startRing returns a ring that is redundant and under load. configure may be nil.
func startRing(t *testing.T, file *topology.File, configure func(*sim.Options)) *ring {
	t.Helper()
	var trace strings.Builder
	options := sim.NewOptions(*seed)
	options.Configure = func(config *node.Config) { config.RepairDelay = repairDelay }
	if testing.Verbose() {
		options.Trace = &trace
	}
	if configure != nil {
		configure(&options)
	}
	r := &ring{Cluster: sim.NewCluster(compile(t, file), options), t: t}
	r.lastAckAt, r.longestGap, r.intervals = map[string]time.Duration{}, map[string]time.Duration{}, map[string]time.Duration{}
	r.checker = promise.NewChecker(r.Cluster)
	t.Cleanup(func() {
		if r.Err() != nil {
			t.Error(r.Err())
		}
		if t.Failed() && trace.Len() > 0 {
			t.Log("trace:\n" + trace.String())
		}
	})
	r.StartAll()
	r.waitUntil("the cluster state to exist", func() bool { return r.State != nil })
	r.awaitSettled()
	for _, tile := range file.Tiles {
		r.startClient(tile.Name)
	}
	r.RunFor(time.Second)
	return r
}

func (r *ring) require(condition bool, expectation string, arguments ...any) {
	r.t.Helper()
	if !condition {
		r.t.Fatalf("at %v: expected %s", r.Now(), fmt.Sprintf(expectation, arguments...))
	}
}

func (r *ring) waitUntil(expectation string, isDone func() bool) {
	r.t.Helper()
	r.require(r.PollUntil(stepTimeout, 5*time.Millisecond, isDone), "%s", expectation)
}

// startClient writes the tile's private strip and the strip of one of its overlaps, until the tile is removed.
func (r *ring) startClient(tile string) {
	r.lastAckAt[tile] = r.Now()
	var write func()
	write = func() {
		if r.isStopping || r.Topology.RoutesByTile[tile] == nil {
			return
		}
		key := promise.Key{Strip: tile, Field: "note", Name: fmt.Sprint(r.Random.IntN(4))}
		if overlaps := r.Topology.File.Overlaps; r.Random.IntN(2) == 0 {
			if index := slices.IndexFunc(overlaps, func(overlap topology.OverlapSpec) bool { return overlap.Tiles[0] == tile }); index >= 0 {
				key.Strip = overlaps[index].Name
			}
		}
		r.checker.SubmitWrite(&promise.Request{Tile: tile, Writes: []*promise.Write{{Key: key}}}, func(attempt *promise.Attempt) {
			if attempt.Outcome == promise.OutcomeAcknowledged {
				r.longestGap[tile], r.lastAckAt[tile] = max(r.longestGap[tile], r.Now()-r.lastAckAt[tile]), r.Now()
			}
		})
		r.Schedule(cmp.Or(r.intervals[tile], writeInterval), write)
	}
	r.Schedule(time.Duration(r.Random.Int64N(int64(writeInterval))), write)
}

// requireAvailable requires that, since the previous call, no tile went longer than limit without an acknowledgement.
func (r *ring) requireAvailable(limit time.Duration) {
	r.t.Helper()
	for _, route := range r.Topology.Routes {
		gap := max(r.longestGap[route.Tile], r.Now()-r.lastAckAt[route.Tile])
		r.require(gap <= limit, "tile %s to acknowledge a write each %v, but it took %v", route.Tile, limit, gap)
	}
	clear(r.longestGap)
}

// awaitSettled waits until the running nodes have the latest revision and report redundancy, and no tile is moving.
func (r *ring) awaitSettled() {
	r.t.Helper()
	r.waitUntil("every tile to be at its preferred node", func() bool {
		return !slices.ContainsFunc(r.State.Placements.ToSlice(), func(p *clusterstate.Placement) bool { return p.Goal != 0 || p.Added != 0 || p.IsNew }) &&
			!slices.ContainsFunc(r.Topology.Routes, func(route topology.Route) bool { return r.ListReplicas(route.Tile)[0].GetOwnerEpoch(route.Tile) == 0 })
	})
	for _, n := range r.Nodes {
		if n.IsRunning() {
			r.waitUntil(n.Name+" to have the latest revision", func() bool { return n.Local.Revision == r.State.Revision })
			r.awaitRedundancy(n)
		}
	}
}

func (r *ring) awaitRedundancy(n *sim.Node) {
	r.t.Helper()
	isRedundant := false
	var survey func(bool)
	survey = func(verdict bool) {
		if isRedundant = verdict; !verdict {
			r.Schedule(50*time.Millisecond, func() { r.checker.CheckRedundancy(n, 200*time.Millisecond, survey) })
		}
	}
	r.checker.CheckRedundancy(n, 200*time.Millisecond, survey)
	r.waitUntil(n.Name+" to report redundancy", func() bool { return isRedundant })
}

// await returns the error of a command.
func (r *ring) await(operation *sim.Operation) error {
	r.t.Helper()
	isDone := r.PollUntil(stepTimeout, 5*time.Millisecond, func() bool { return operation.IsDone })
	r.require(isDone, "the command to end, but its progress is %+v", operation.Progress)
	return operation.Err
}

func (r *ring) control(command controller.Command) {
	r.t.Helper()
	err := r.await(r.Control(command))
	r.require(err == nil, "command %+v to succeed, but it returned %v", command, err)
}

func (r *ring) move(tile string, target *sim.Node) {
	r.t.Helper()
	r.control(controller.Command{MoveTile: r.GetTileID(tile), ToNode: target.ID})
}

// apply applies file, and then starts its new nodes.
func (r *ring) apply(file *topology.File, allowsDataLoss bool) {
	r.t.Helper()
	compiled := compile(r.t, file)
	added := r.AddNodes(compiled)
	operation, err := r.Apply(compiled, allowsDataLoss)
	if err == nil {
		err = r.await(operation)
	}
	r.require(err == nil, "generation %d to apply, but it returned %v", file.Generation, err)
	for _, n := range added {
		n.Start()
	}
}

func (r *ring) countReplicas(n *sim.Node) (count int) {
	for placement := range r.State.Placements.Values() {
		if slices.Contains(placement.Replicas, n.ID) {
			count++
		}
	}
	return count
}

func (r *ring) countOwned(n *sim.Node) (count int) {
	for _, route := range r.Topology.Routes {
		if n.GetOwnerEpoch(route.Tile) != 0 {
			count++
		}
	}
	return count
}

// getOther returns a node that is not the controller.
func (r *ring) getOther() *sim.Node {
	return r.Nodes[(slices.Index(r.Nodes, r.GetController())+1)%len(r.Nodes)]
}

// requireConvergence stops the clients, and checks the final state against all writes.
func (r *ring) requireConvergence() {
	r.t.Helper()
	r.isStopping = true
	r.RunFor(2 * time.Second)
	r.require(r.PollUntil(stepTimeout, 50*time.Millisecond, func() bool { return r.checker.FindDivergence() == "" }), "convergence, but %s", r.checker.FindDivergence())
	r.checker.CheckConvergedState()
}
