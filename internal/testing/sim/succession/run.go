// Package succession derives from one seed a run in which one tile's log is replaced again and again: by a removal, a forced removal
// whose replicas return, also from a history that a restore has discarded, or a recreation.
// These lose acknowledged writes on the operator's word, so package promise does not apply.
// The run checks instead that
//
//   - no write is abandoned unless all machines of its tile are declared lost,
//   - a write that an abandoned replica has acknowledged is in the cluster, or in the files of two replicas,
//   - a returning replica stops, and
//   - no request commits twice, whatever the clocks of its client and of the nodes show.
package succession

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	// The tile victim runs on victimNodes, the other tiles on a, b and c, and the cluster state on stateNodes.
	victim      = "victim"
	victimNodes = "def"
	stateNodes  = "xyz"
	// Every tile is on sharedStrip, and has a private strip of its own name.
	sharedStrip = "line"
	field       = "note"
	// stepTimeout exceeds what any step takes among the run's faults, and settleTime what a revision takes to reach every node.
	stepTimeout = 2 * time.Minute
	settleTime  = 6 * time.Second
)

// Result counts what a run has exercised.
type Result struct {
	AbandonedWriteCount, RecreationCount, ReuseCount, RefusedRetryCount int
}

// layout says how much of the victim a generation has.
type layout uint8

const (
	layoutWhole layout = iota
	layoutWithoutMembership
	layoutWithoutTile
	layoutWithoutNodes
)

type run struct {
	Result
	clients
	random  *rand.Rand
	cluster *sim.Cluster
	// survivors lists the other tiles in the order of their line. The victim is a neighbour of those in neighbours.
	survivors, neighbours []string
	recreatesLogs         bool
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// Run runs the simulation of seed, and returns the first violation. trace may be nil.
func Run(seed uint64, trace io.Writer) (Result, error) {
	r := &run{random: rand.New(rand.NewPCG(seed, 2))}
	r.survivors = []string{"t1", "t2", "t3"}[:1+r.random.IntN(3)]
	r.neighbours = r.survivors[:1+r.random.IntN(min(len(r.survivors), 2))]
	first, err := topology.Compile(r.makeFile(1, layoutWhole))
	if err != nil {
		return r.Result, err
	}
	r.cluster = sim.NewCluster(first, r.drawOptions(seed, trace))
	r.cluster.StartAll()
	r.waitUntilServed()
	r.startClients()
	for count := 1 + r.random.IntN(3); count > 0 && r.cluster.Err() == nil; count-- {
		r.runClients()
		if !r.isPlacedAsAtFirst() {
			break
		}
		pick(r.random, r.abandonTile, r.abandonTile, r.reuseName, r.recreateLog)()
		r.waitUntilServed()
		r.retryRequests()
	}
	return r.Result, r.cluster.Err()
}

func (r *run) drawOptions(seed uint64, trace io.Writer) sim.Options {
	options := sim.NewOptions(seed)
	options.Trace = trace
	options.Network.Latency.Max = pick(r.random, 500*time.Microsecond, 5*time.Millisecond)
	options.DiskLatency.Max = pick(r.random, time.Millisecond, 10*time.Millisecond)
	options.TaskLatency.Max = pick(r.random, 2*time.Millisecond, 50*time.Millisecond, 300*time.Millisecond)
	rewriteBytes, checkpointBytes := pick(r.random, 300, 1<<20), pick(r.random, 1000, 1<<20)
	options.Configure = func(config *node.Config) {
		config.MinRewriteBytes, config.MinCheckpointBytes = rewriteBytes, checkpointBytes
		config.DisableBalancing, config.RepairDelay, config.RecreateLostLogs = true, time.Hour, r.recreatesLogs
	}
	return options
}

func (r *run) makeFile(generation uint64, content layout) *topology.File {
	file := &topology.File{
		FormatVersion: topology.FormatVersion, ClusterID: "succession", Generation: generation,
		Fields: []topology.FieldSpec{{Name: field, Type: "text"}},
	}
	for _, group := range []string{"abc", victimNodes, stateNodes} {
		for index := 0; index < len(group) && (group != victimNodes || content != layoutWithoutNodes); index++ {
			name, port := group[index:index+1], int(group[index])
			file.Nodes = append(file.Nodes, topology.NodeSpec{
				Name: name, Machine: name, Backups: strings.Split(strings.ReplaceAll(group, name, ""), ""),
				PeerAddress: fmt.Sprint("127.0.0.1:", 7000+port), ClientAddress: fmt.Sprint("127.0.0.1:", 8000+port),
			})
		}
	}
	addOverlap := func(first, second string) {
		strips := []topology.StripSpec{{Name: sharedStrip}}
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: first + "-" + second, Tiles: []string{first, second}, Strips: strips})
	}
	for index, name := range r.survivors {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: name, Node: "abc"[index : index+1], PrivateStrips: []string{name}})
		if index > 0 {
			addOverlap(r.survivors[index-1], name)
		}
	}
	if content <= layoutWithoutMembership {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: victim, Node: victimNodes[:1], PrivateStrips: []string{victim}})
	}
	for index := 0; content == layoutWhole && index < len(r.neighbours); index++ {
		addOverlap(victim, r.neighbours[index])
	}
	if content != layoutWhole && len(r.survivors) == 1 {
		file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, sharedStrip)
	}
	return file
}

func (r *run) listNodes(letters string) (nodes []*sim.Node) {
	for _, letter := range letters {
		nodes = append(nodes, r.cluster.GetNode(string(letter)))
	}
	return nodes
}

// isPlacedAsAtFirst is false if the controller has created the victim on other nodes, because one of its own was absent.
func (r *run) isPlacedAsAtFirst() bool {
	isElsewhere := func(n *sim.Node) bool { return !strings.Contains(victimNodes, n.Name) }
	return !slices.ContainsFunc(r.cluster.ListReplicas(victim), isElsewhere)
}

func (r *run) waitUntil(expectation string, isDone func() bool) {
	if r.cluster.Err() == nil && !r.cluster.PollUntil(stepTimeout, 20*time.Millisecond, isDone) {
		r.cluster.Failf("progress: expected %s", expectation)
	}
}

// waitUntilServed also waits for the victim's cells of the shared strip.
func (r *run) waitUntilServed() {
	r.waitUntil("the victim to serve the shared strip", func() bool {
		owner := r.cluster.GetOwner(victim)
		if owner.GetOwnerEpoch(victim) == 0 || !owner.IsReady() {
			return false
		}
		strip := owner.Local.TilesByName[victim].StripsByName[sharedStrip]
		return strip != nil && !owner.StateMachine().InspectTiles().InspectLacksCells(strip)
	})
}

func (r *run) runFor(maxDuration time.Duration) {
	r.cluster.RunFor(sim.Latency{Max: maxDuration}.Draw(r.random))
}
