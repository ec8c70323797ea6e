package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// soleTile is the only tile of a replicaSet. It prefers node a.
const soleTile = "a"

var privateKey = promise.Key{Strip: soleTile, Field: "note", Name: "k"}

// replicaSet is one tile on the nodes a, b and c. Every node has a machine of its own name.
type replicaSet struct {
	*scenario
	a, b, c *sim.Node
	// disks holds what each node has last synced.
	disks map[*sim.Node]*syncedReplica
}

type syncedReplica struct {
	stored.Header
	fence stored.Fence
}

// makePlacementFile places the tile on the first three of the nodes that placement names by one letter each.
// The cluster state is on the last node by name and its backups. For z those are x and y.
func makePlacementFile(generation uint64, placement string) *topology.File {
	var nodes []topology.NodeSpec
	for _, letter := range slices.Sorted(slices.Values([]byte(placement))) {
		backups := slices.DeleteFunc([]string{placement[:1], placement[1:2], placement[2:3]}, func(name string) bool { return name == string(letter) })
		if letter == 'z' {
			backups = []string{"x", "y"}
		}
		nodes = append(nodes, makeNode(string(letter), string(letter), backups[:2]...))
	}
	file := makeFile(nodes)
	file.Generation, file.Tiles = generation, file.Tiles[:1]
	file.Tiles[0].Node = placement[:1]
	return file
}

// newReplicaSet returns nodes that have not started. configure may be nil.
func newReplicaSet(t *testing.T, placement string, seed uint64, configure func(*node.Config)) replicaSet {
	t.Helper()
	base := newScenario(t, makePlacementFile(1, placement), seed, configure)
	s := replicaSet{base, base.GetNode("a"), base.GetNode("b"), base.GetNode("c"), map[*sim.Node]*syncedReplica{}}
	for _, n := range s.Nodes {
		s.disks[n] = new(syncedReplica)
	}
	checkBlock := s.OnDurable
	s.OnDurable = func(n *sim.Node, block []byte) {
		checkBlock(n, block)
		if s.disks[n] == nil {
			s.disks[n] = new(syncedReplica)
		}
		if err := codec.VisitFrames(block, s.disks[n].applyEntry); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func (r *syncedReplica) applyEntry(frame []byte) error {
	var entry stored.Entry
	err := entry.Decode(frame)
	if entry.Tile == topology.StateTile {
		return err
	}
	switch entry.Type {
	case stored.EntryInstall:
		r.Header = entry.Header
	case stored.EntryFence:
		r.fence = entry.Fence
	}
	return err
}

func startReplicaSet(t *testing.T) replicaSet {
	t.Helper()
	return startPlacement(t, "abc")
}

func startPlacement(t *testing.T, placement string) replicaSet {
	t.Helper()
	s := newReplicaSet(t, placement, 1, nil)
	s.startAll()
	return s
}

func hasData(m *wire.Append) bool        { return len(m.Data) > 0 }
func followsAbort(m *wire.Append) bool   { return m.Header.Epoch.AbortCount > 0 }
func hasTwoVoters(m *wire.Append) bool   { return m.Header.CountVoters() == 2 }
func hasThreeVoters(m *wire.Append) bool { return m.Header.CountVoters() == 3 }
func isFence(m *wire.Query) bool         { return m.Number > 0 }
func isInstalled(m *wire.AppendAck) bool { return m.IsInstalled }

// isFenced selects the answers of a replica that has promised to follow a candidate without an epoch.
func isFenced(m *wire.Answer) bool { return m.Fence.Number > m.Log.Header.Epoch.Number }

// submitAt writes the private key at n, whether or not it owns the tile.
func (s replicaSet) submitAt(n *sim.Node) *promise.Attempt {
	request := makeRequest(s.a, privateKey)
	request.Node = n
	return s.checker.SubmitWrite(request, nil)
}

// readAt reads the private key at n, whether or not it owns the tile.
func (s replicaSet) readAt(n *sim.Node) *promise.Read {
	s.t.Helper()
	return s.readTarget(promise.Target{Node: n})
}

func (s replicaSet) readTarget(target promise.Target) *promise.Read {
	s.t.Helper()
	query := promise.TileQuery{Target: target, Tile: soleTile, Keys: []promise.Key{privateKey}, Timeout: 100 * time.Millisecond}
	return s.awaitRead(s.checker.ReadTile(query, nil))
}

// requireKept ends all faults, and requires that the private key has exactly writes.
func (s replicaSet) requireKept(writes ...*promise.Write) {
	s.t.Helper()
	s.requireConvergence()
	s.requireLive(s.a, privateKey, writes...)
}

// requireNoOwner starts the nodes that are down, and requires that none of them serves the tile.
func (s replicaSet) requireNoOwner(nodes ...*sim.Node) {
	s.t.Helper()
	for _, n := range nodes {
		n.Start()
	}
	hasOwner := func() bool { return slices.ContainsFunc(nodes, func(n *sim.Node) bool { return isOwner(n, soleTile) }) }
	s.require(!s.RunUntil(settleTime, hasOwner), fmt.Sprintf("none of %v to own the tile", nodes))
}

// elect waits until winner owns the tile, while no other node can campaign.
func (s replicaSet) elect(winner *sim.Node) {
	s.t.Helper()
	s.electFor(soleTile, winner)
}

// deposeUnnoticed makes b the owner while a is paused and cut off.
func (s replicaSet) deposeUnnoticed() {
	s.t.Helper()
	s.RunFor(10 * time.Millisecond)
	s.isolate(s.a)
	s.a.Pause()
	s.elect(s.b)
}

// awaitVoters waits until the voters hold an epoch that names exactly them, and has committed.
func (s replicaSet) awaitVoters(voters ...*sim.Node) {
	s.t.Helper()
	s.waitUntil(fmt.Sprint("the voters to be ", voters), func() bool {
		return !slices.ContainsFunc(voters, func(n *sim.Node) bool {
			disk := s.disks[n]
			return disk.Epoch != s.disks[voters[0]].Epoch || disk.CountVoters() != len(voters) || !disk.GetMember(n.ID).IsVoter
		})
	})
	s.RunFor(10 * time.Millisecond)
}

// excludeC crashes c, and waits until a and b are the only voters.
func (s replicaSet) excludeC() {
	s.t.Helper()
	s.c.Crash()
	s.awaitVoters(s.a, s.b)
}

// declareLost tells the processes of receivers that the machine of lost will not return.
func declareLost(lost *sim.Node, receivers ...*sim.Node) {
	for _, n := range receivers {
		n.Submit(func(machine *node.Node) { machine.DeclareLost(lost.Machine.Name) })
	}
}
