package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// The file of the new nodes places the cluster state on three of them. The others drop their datagrams.
func TestNewNodesCreateNoSecondClusterState(t *testing.T) {
	for name, test := range map[string]struct {
		next       string
		bootstraps bool
	}{
		"they are a majority":   {"abcdvwxyz", false},
		"they have --bootstrap": {"abcdxyz", true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startPlacement(t, "abcd")
			file := makePlacementFile(2, test.next)
			file.Tiles = append(file.Tiles, topology.TileSpec{Name: "z", Node: "z"})
			s.Options.Configure = withoutBalancing(func(config *node.Config) { config.Bootstrap = test.bootstraps })
			for _, n := range s.AddNodes(s.compile(file)) {
				n.Start()
			}
			s.RunFor(settleTime)
			z := s.GetNode("z")
			s.require(z.Local.Revision == 0 && !isOwner(z, "z"), "z to have no cluster state and no tile")
			s.awaitOperation(s.beginApply(file))
			s.requireConvergence()
		})
	}
}

// The first revision is committed, but no node has compiled it when the controller's machine loses its disk.
func TestFileDoesNotMoveTheClusterState(t *testing.T) {
	s := newReplicaSet(t, "abc", 1, nil)
	s.Options.TaskLatency = sim.Latency{Min: settleTime}
	s.StartAll()
	s.waitUntil("a controller", func() bool { return s.GetController() == s.c })
	s.RunFor(100 * time.Millisecond)
	s.a.Crash()
	s.b.Crash()
	s.c.Machine.Wipe()
	later := makePlacementFile(2, "abcde")
	later.Nodes[4].Backups = []string{"c", "d"}
	s.c.Machine.Topology = s.compile(later)
	added := s.AddNodes(s.c.Machine.Topology)
	s.StartAll()
	s.waitUntil("a cluster state", func() bool { return s.State != nil })
	s.RunFor(3 * settleTime)
	for _, n := range added {
		n.Machine.IsDisabled = true
		n.Crash()
	}
	s.awaitOperation(s.beginDrain(s.b))
}

// A file that was never applied gives the tile another strip, whose acknowledged cells the next owner would drop.
func TestNodeDoesNotOwnWithItsFileOnceAPeerHasAClusterState(t *testing.T) {
	s := startPlacement(t, "abcxyz")
	wrong := makePlacementFile(2, "abcxyz")
	wrong.Tiles[0].PrivateStrips = append(wrong.Tiles[0].PrivateStrips, "added")
	s.a.Machine.Wipe()
	s.a.Machine.Topology = s.compile(wrong)
	s.withholdState(s.a)
	s.reserveElection(soleTile, s.a)
	s.requireNoOwner(s.a)
	s.requireConvergence()
}

// An added field needs no new epoch, so no header would keep such a backup from taking over and dropping its cells.
func TestBackupTakesNoRecordOfAFieldThatItLacks(t *testing.T) {
	s := startPlacement(t, "abcxyz")
	file := makePlacementFile(2, "abcxyz")
	file.Fields = append(file.Fields, topology.FieldSpec{Name: "added", Type: "text"})
	s.withholdState(s.b)
	withheld := s.withholdState(s.c)
	s.awaitOperation(s.beginApply(file))
	s.waitUntil("a to have the field", func() bool { return s.a.Local.Generation == 2 })
	key := promise.Key{Strip: soleTile, Field: "added", Name: "k"}
	s.requireFailure(s.checker.SubmitWrite(makeRequest(s.a, key), nil))
	s.remove(withheld)
	s.RunFor(settleTime)
	s.commit(s.a, key)
	s.requireConvergence()
}

// While the definitions are compiled, the tiles of a node still exchange cells of a field that the node has lost.
func TestRemovedFieldIsDroppedBetweenTheTilesOfOneNode(t *testing.T) {
	makeSharedFile := func(generation uint64) *topology.File {
		file := makePlacementFile(generation, "abc")
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: "second", Node: "a"})
		file.Overlaps = []topology.OverlapSpec{{Name: "shared", Tiles: []string{soleTile, "second"}, Strips: []topology.StripSpec{{Name: "border"}}}}
		return file
	}
	s := newScenario(t, makeSharedFile(1), 1, nil)
	s.startAll()
	a, file := s.GetNode("a"), makeSharedFile(2)
	file.Fields = file.Fields[1:]
	s.Options.TaskLatency = sim.Latency{Min: 100 * time.Millisecond}
	removal := s.beginApply(file)
	s.waitUntil("the controller to install the generation", func() bool { return s.State.Document.Generation == 2 })
	s.RunFor(50 * time.Millisecond)
	a.StallDisk(100 * time.Millisecond)
	attempt := s.checker.SubmitWrite(makeRequest(a, borderKey), nil)
	s.requireOutcome(attempt, promise.OutcomeAcknowledged)
	s.require(a.Local.Generation == 2, "the write to commit after the node has lost its field")
	s.awaitOperation(removal)
	s.RunFor(settleTime)
	s.requireConvergence()
	cells, _ := s.checker.Inspect(soleTile, "border")
	s.require(len(cells) == 0, "no cell of the removed field")
}

// b misses both generations, and so still has the old log when it sees the tile of the same name.
func TestTileThatIsAddedAgainBeginsEmpty(t *testing.T) {
	s := startPlacement(t, "abcxyz")
	s.commit(s.a, privateKey)
	s.startAll()
	withheld := s.withholdState(s.b)
	file := makePlacementFile(2, "abcxyz")
	file.Tiles[0].Name, file.Tiles[0].Node, file.Tiles[0].PrivateStrips = "other", "z", nil
	s.awaitOperation(s.beginApply(file))
	s.RunFor(time.Second)
	s.awaitOperation(s.beginApply(makePlacementFile(3, "abcxyz")))
	s.RunFor(time.Second)
	s.remove(withheld)
	s.RunFor(settleTime)
	s.requireKept()
	s.requireKept(s.commit(s.a, privateKey))
}

func TestOnlyOneVersionOfAGenerationIsApplied(t *testing.T) {
	s := startReplicaSet(t)
	first, second := s.beginApply(makePlacementFile(2, "abcd")), s.beginApply(makePlacementFile(2, "abce"))
	s.awaitOperation(first)
	s.waitUntil("the second command to end", func() bool { return second.IsDone })
	s.require(second.Err != nil && s.Topology.NodesByName["e"] == nil, "the second version to be refused")
}

// The controller's successor has not seen the revision, and gives its number to another.
func TestRevisionSpreadsOnlyOnceCommitted(t *testing.T) {
	s := startPlacement(t, "abcxyz")
	z, revision := s.GetNode("z"), s.State.Revision
	s.Network.Block([]*sim.Node{z}, []*sim.Node{s.GetNode("x"), s.GetNode("y")})
	operation := s.beginDrain(s.b)
	s.RunFor(100 * time.Millisecond)
	s.require(s.State.Revision == revision, "no node to install the uncommitted revision")
	s.awaitOperation(operation)
	s.requireConvergence()
}

// e has no tile, and its file names only nodes as replicas of the cluster state that have since been removed.
func TestSpareNodeWithAStaleFileFindsTheClusterState(t *testing.T) {
	s := startPlacement(t, "abcdexyz")
	s.awaitOperation(s.beginDrain(s.GetNode("e")))
	s.awaitOperation(s.beginApply(makePlacementFile(2, "abcde")))
	s.RunFor(settleTime)
	e := s.GetNode("e")
	e.Machine.Wipe()
	s.RunFor(settleTime)
	// Only c is in reach, which e has no other reason to contact, and c speaks only after e has.
	c, hasAsked := s.GetNode("c"), false
	s.Network.Intercept = func(packet *sim.Packet) bool {
		hasAsked = hasAsked || packet.From == e && packet.To == c
		return packet.To == e && (packet.From != c || !hasAsked)
	}
	e.Start()
	s.waitUntil("e to have the second generation", func() bool { return e.Local.Generation == 2 })
}

// The added nodes come first by name, so they are the only neighbours of the spare nodes in the new tree.
func TestGenerationReachesNodesBelowAddedAndRemovedOnes(t *testing.T) {
	// A node that has just started reports to the controller, whose answer shows it the revision without either tree.
	for name, idleDuration := range map[string]time.Duration{"after the start": 0, "between reports": settleTime} {
		t.Run(name, func(t *testing.T) {
			s := startPlacement(t, "abcdefghijxyz")
			s.RunFor(idleDuration)
			s.awaitOperation(s.beginApply(makePlacementFile(2, "abc012efghijxyz")))
			s.require(s.RunUntil(time.Second, func() bool {
				return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return !n.IsRemoved && n.Local.Generation != 2 })
			}), "every node to have the generation, or to have exited")
		})
	}
}

func TestRemovedNodeJoinsAgainWithItsDisk(t *testing.T) {
	s := startPlacement(t, "abcdxyz")
	d := s.GetNode("d")
	s.awaitOperation(s.beginApply(makePlacementFile(2, "abcxyz")))
	s.waitUntil("d to exit", func() bool { return d.IsRemoved })
	file := makePlacementFile(3, "abcdxyz")
	d.Machine.Topology = s.compile(file)
	requests := observe[wire.StateRequest](s.scenario, d, nil)
	d.Start()
	s.RunFor(settleTime)
	s.require(requests.hasMatched() && d.IsRunning(), "d to wait for the generation of its file")
	s.awaitOperation(s.beginApply(file))
	s.waitUntil("d to have the third generation", func() bool { return d.Local.Generation == 3 })
}

// In the tree of the nodes a to z, b is the parent of f, and f that of v. None of them has a replica.
func TestRevisionBypassesFailedNodesOfTheTree(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "acd befghijklmnopqrstuvw xyz", "first@a"), 1)
	for index, failed := range s.listNodes("bf") {
		failed.Crash()
		generation := uint64(index + 2)
		s.awaitOperation(s.beginApply(makeGroupFile(generation, "acd befghijklmnopqrstuvw xyz", "first@a")))
		s.RunFor(2 * time.Second)
		for _, n := range s.Nodes {
			s.require(!n.IsRunning() || n.Local.Generation == generation, fmt.Sprint(n.Name, " to have generation ", generation))
		}
	}
}
