// Package history derives from one seed a run in which the stopped cluster is copied, and later restored, again and again, and in
// which single machines return on those copies. A restore discards acknowledged writes, so package promise does not apply.
// The run checks instead that
//
//   - a restored cluster has exactly the tiles and the writes of its backup, also if one machine's copy is missing,
//   - a machine on a copy from the present history rejoins without an operator, and
//   - a machine on a copy from a discarded history changes no value and no topology, and at worst has to be emptied.
package history

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	field = "note"
	// sharedStrip joins the permanent tiles. Every tile also has a private strip of its own name.
	sharedStrip = "line"
	// stepTimeout exceeds what any step takes, and conflictTime what a conflict needs to take its course.
	stepTimeout  = 2 * time.Minute
	conflictTime = 15 * time.Second
	pollInterval = 100 * time.Millisecond
)

var permanentTiles = []string{"t0", "t1", "t2"}

// Result counts what a run has exercised.
type Result struct {
	DirectoryRestoreCount, OldCopyCount, DiscardedCopyCount int
}

// content is what one history has acknowledged.
type content struct {
	generation uint64
	// addedTile is the name of the tile that the generation has besides permanentTiles, or "".
	addedTile string
	values    map[cellName]string
	// backupIndexes lists the backups from which the history descends.
	backupIndexes []int
}

func (c content) clone() content {
	c.values, c.backupIndexes = maps.Clone(c.values), slices.Clone(c.backupIndexes)
	return c
}

func (c content) listTiles() []string {
	if c.addedTile == "" {
		return permanentTiles
	}
	return append(slices.Clone(permanentTiles), c.addedTile)
}

type run struct {
	Result
	random       *rand.Rand
	cluster      *sim.Cluster
	machineCount int
	present      content
	backups      []backup
	// nameCount makes each value and each added tile unique among all histories.
	nameCount int
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// Run runs the simulation of seed, and returns the first violation. trace may be nil.
func Run(seed uint64, trace io.Writer) (Result, error) {
	r := &run{random: rand.New(rand.NewPCG(seed, 3)), present: content{generation: 1, values: map[cellName]string{}}}
	r.machineCount = pick(r.random, 3, 3, 4, 5, 6)
	first, err := topology.Compile(r.makeFile())
	if err != nil {
		return r.Result, err
	}
	r.cluster = sim.NewCluster(first, r.drawOptions(seed, trace))
	r.cluster.OnFatalError = r.handleFatalError
	r.cluster.StartAll()
	r.waitUntilRedundant()
	steps := []func(){r.takeBackup, r.continueHistory, r.takeBackup, r.restoreBackup}
	for range 2 + r.random.IntN(4) {
		steps = append(steps, pick(r.random, r.continueHistory, r.takeBackup, r.restoreBackup, r.returnOnCopy, r.returnOnCopy))
	}
	for _, step := range steps {
		if r.cluster.Err() != nil {
			break
		}
		r.writeValues()
		step()
		r.waitUntilRedundant()
		r.checkContent()
	}
	return r.Result, r.cluster.Err()
}

func (r *run) drawOptions(seed uint64, trace io.Writer) sim.Options {
	options := sim.NewOptions(seed)
	options.Trace, options.ClusterVersion = trace, pick(r.random, version.Lowest, 6, version.Highest)
	options.Network.Latency.Max = pick(r.random, 500*time.Microsecond, 5*time.Millisecond)
	options.DiskLatency.Max = pick(r.random, time.Millisecond, 10*time.Millisecond)
	options.TaskLatency.Max = pick(r.random, 2*time.Millisecond, 50*time.Millisecond)
	rewriteBytes, checkpointBytes := pick(r.random, 300, 1<<20), pick(r.random, 1000, 1<<20)
	disablesBalancing := r.random.IntN(2) == 0
	options.Configure = func(config *node.Config) {
		config.MinRewriteBytes, config.MinCheckpointBytes, config.DisableBalancing = rewriteBytes, checkpointBytes, disablesBalancing
	}
	return options
}

// makeFile returns the present generation.
func (r *run) makeFile() *topology.File {
	file := &topology.File{
		FormatVersion: topology.FormatVersion, ClusterID: "history", Generation: r.present.generation, BaseGeneration: r.present.generation - 1,
		Fields: []topology.FieldSpec{{Name: field, Type: "text"}},
	}
	for index := range r.machineCount {
		file.Nodes = append(file.Nodes, topology.NodeSpec{
			Name: fmt.Sprint("n", index), Machine: fmt.Sprint("m", index),
			PeerAddress: fmt.Sprint("127.0.0.1:", 7000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 8000+index),
		})
	}
	for index, tile := range r.present.listTiles() {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: tile, Node: file.Nodes[index%r.machineCount].Name, PrivateStrips: []string{tile}})
	}
	for index := range len(permanentTiles) - 1 {
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{
			Name: fmt.Sprint("o", index), Tiles: permanentTiles[index : index+2], Strips: []topology.StripSpec{{Name: sharedStrip}},
		})
	}
	return file
}

func (r *run) drawName(prefix string) string {
	r.nameCount++
	return fmt.Sprint(prefix, r.nameCount)
}

// waitUntil fails the run after stepTimeout.
func (r *run) waitUntil(expectation string, isDone func() bool) {
	if r.cluster.Err() == nil && !r.cluster.PollUntil(stepTimeout, pollInterval, isDone) {
		r.cluster.Failf("expected %s within %v; the nodes report %q", expectation, stepTimeout, r.listDetails())
	}
}

func (r *run) listDetails() (details []string) {
	for _, n := range r.cluster.Nodes {
		detail := "stopped"
		if n.IsRunning() {
			_, detail = n.StateMachine().State()
		}
		details = append(details, n.Name+": "+detail)
	}
	return details
}

// isRedundant is the condition of 'sheaf status --wait' on redundancy.
func (r *run) isRedundant() bool {
	pendingCount, isRedundant := 0, true
	for _, n := range r.cluster.Nodes {
		request := &node.SurveyRequest{Timeout: pollInterval, Done: func(survey node.Survey) {
			pendingCount--
			isRedundant = isRedundant && survey.IsRedundant
		}}
		if !n.IsReady() || !n.StateMachine().HasCurrentState() || !n.Submit(func(machine *node.Node) { machine.Survey(request) }) {
			return false
		}
		pendingCount++
	}
	return r.cluster.RunUntil(time.Second, func() bool { return pendingCount == 0 }) && isRedundant
}

func (r *run) waitUntilRedundant() { r.waitUntil("redundancy", r.isRedundant) }
