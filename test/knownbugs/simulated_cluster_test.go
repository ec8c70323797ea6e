//go:build knownbugs

package knownbugs

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	// settleTime exceeds every timeout of an election, a commit and an exclusion.
	settleTime = 3 * time.Second
	// stepTimeout is the simulated time that any one step may take. It is below the repair delay.
	stepTimeout = 30 * time.Second
	sharedStrip = "line"
)

// simulatedCluster fails its test if a step of the set-up fails.
type simulatedCluster struct {
	*sim.Cluster
	t *testing.T
}

// makeTopology has one node and machine for each letter of groups. The nodes of a group are each other's backups.
// An entry "TILE@NODE" is a tile with a private strip of its name, and "TILE-TILE" is an overlap with sharedStrip.
func makeTopology(t *testing.T, generation uint64, groups string, entries ...string) *topology.Topology {
	t.Helper()
	return compileFile(t, makeFile(generation, groups, entries...))
}

func makeFile(generation uint64, groups string, entries ...string) *topology.File {
	file := &topology.File{
		FormatVersion: topology.FormatVersion, ClusterID: "known-bugs", Generation: generation,
		Fields: []topology.FieldSpec{{Name: "note", Type: "text"}, {Name: "position", Type: "integer"}},
	}
	for group := range strings.FieldsSeq(groups) {
		for name := range strings.SplitSeq(group, "") {
			file.Nodes = append(file.Nodes, topology.NodeSpec{
				Name: name, Machine: name, Backups: strings.Split(strings.ReplaceAll(group, name, ""), "")[:2],
				PeerAddress: fmt.Sprint("127.0.0.1:", 26000+int(name[0])), ClientAddress: fmt.Sprint("127.0.0.1:", 26500+int(name[0])),
			})
		}
	}
	for _, entry := range entries {
		if tile, owner, isTile := strings.Cut(entry, "@"); isTile {
			file.Tiles = append(file.Tiles, topology.TileSpec{Name: tile, Node: owner, PrivateStrips: []string{tile}})
		} else {
			file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: entry, Tiles: strings.Split(entry, "-"), Strips: []topology.StripSpec{{Name: sharedStrip}}})
		}
	}
	return file
}

func compileFile(t *testing.T, file *topology.File) *topology.Topology {
	t.Helper()
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

// startCluster starts generation 1 of makeTopology with the default settings, except that balancing is off.
func startCluster(t *testing.T, groups string, entries ...string) simulatedCluster {
	t.Helper()
	return startClusterWith(t, sim.NewOptions(1), groups, entries...)
}

// startClusterWith is startCluster with options.
func startClusterWith(t *testing.T, options sim.Options, groups string, entries ...string) simulatedCluster {
	t.Helper()
	return startClusterFrom(t, options, makeFile(1, groups, entries...))
}

// startClusterFrom is startClusterWith for any file.
func startClusterFrom(t *testing.T, options sim.Options, file *topology.File) simulatedCluster {
	t.Helper()
	configure := options.Configure
	options.Configure = func(config *node.Config) {
		if config.DisableBalancing = true; configure != nil {
			configure(config)
		}
	}
	c := simulatedCluster{sim.NewCluster(compileFile(t, file), options), t}
	t.Cleanup(func() {
		if c.Err() != nil {
			t.Error(c.Err())
		}
	})
	c.StartAll()
	c.RunFor(settleTime)
	return c
}

func (c simulatedCluster) waitUntil(expectation string, isDone func() bool) {
	c.t.Helper()
	if !c.RunUntil(stepTimeout, isDone) {
		c.t.Fatalf("at %v: expected %s", c.Now(), expectation)
	}
}

func (c simulatedCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("at %v: %v", c.Now(), err)
	}
}

func (c simulatedCluster) crashNodes(letters string) {
	for name := range strings.SplitSeq(letters, "") {
		c.GetNode(name).Crash()
	}
}

// restartNodes crashes the nodes together if they run, starts them, and lets the cluster settle.
func (c simulatedCluster) restartNodes(letters string) {
	c.crashNodes(letters)
	for name := range strings.SplitSeq(letters, "") {
		c.GetNode(name).Start()
	}
	c.RunFor(settleTime)
}

// beginApply permits the deletion of data, and starts no added node.
func (c simulatedCluster) beginApply(next *topology.Topology) *sim.Operation {
	c.t.Helper()
	c.AddNodes(next)
	operation, err := c.Apply(next, true)
	if err != nil {
		c.t.Fatal(err)
	}
	return operation
}

func (c simulatedCluster) awaitOperation(operation *sim.Operation) {
	c.t.Helper()
	if !c.RunUntil(stepTimeout, func() bool { return operation.IsDone }) || operation.Err != nil {
		c.t.Fatalf("at %v: expected the command to complete, but it is %+v", c.Now(), *operation)
	}
}

func (c simulatedCluster) applyFile(file *topology.File) {
	c.t.Helper()
	c.awaitOperation(c.beginApply(compileFile(c.t, file)))
	c.RunFor(settleTime)
}

// textWrite is a write of the field note. With a producer, it has sequence 1.
type textWrite struct{ tile, strip, key, text, producer string }

func (c simulatedCluster) tryWrite(write textWrite) error {
	c.t.Helper()
	return c.tryWriteAt(c.GetOwner(write.tile), write)
}

func (c simulatedCluster) tryWriteAt(owner *sim.Node, write textWrite) error {
	c.t.Helper()
	tile := owner.Local.TilesByName[write.tile]
	key := node.Key{Strip: tile.StripsByName[write.strip], Field: owner.Local.FieldsByName["note"], Name: write.key}
	request := &node.WriteRequest{Tile: tile, Producer: write.producer, Writes: []node.Write{{Key: key, Value: cell.NewText(write.text)}}}
	if write.producer != "" {
		request.Sequence = 1
	}
	return c.submitWrite(owner, request)
}

func (c simulatedCluster) submitWrite(owner *sim.Node, request *node.WriteRequest) (err error) {
	c.t.Helper()
	isDone := false
	request.Done = func(_ node.WriteResults, failure error) { isDone, err = true, failure }
	owner.Submit(func(stateMachine *node.Node) { stateMachine.Write(request) })
	c.waitUntil("the write to end", func() bool { return isDone })
	return err
}

func (c simulatedCluster) commitWrite(write textWrite) {
	c.t.Helper()
	if err := c.tryWrite(write); err != nil {
		c.t.Fatalf("at %v: the write to tile %s failed: %v", c.Now(), write.tile, err)
	}
}

func (c simulatedCluster) readOverlap(tile, overlap string) (result node.OverlapResult) {
	c.t.Helper()
	owner, isDone := c.GetOwner(tile), false
	request := &node.ReadOverlapRequest{Overlap: owner.Local.TilesByName[tile].OverlapsByName[overlap], Timeout: 10 * time.Second}
	request.Done = func(answer node.OverlapResult, err error) { isDone, result = err == nil, answer }
	owner.Submit(func(stateMachine *node.Node) { stateMachine.ReadOverlap(request) })
	c.waitUntil("the read to succeed", func() bool { return isDone })
	return result
}
