package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	firstTilePath = "first/first/note/k"
	addedTilePath = "added/added/note/k"
)

// newUnchecked returns nodes that have not started.
func newUnchecked(t *testing.T, file *topology.File) uncheckedScenario {
	t.Helper()
	s := uncheckedScenario{newScenario(t, file, 1, nil)}
	s.Hooks, s.Options.Trace = sim.Hooks{}, nil
	return s
}

func (s uncheckedScenario) startAndSettle(letters string) {
	for _, n := range s.listNodes(letters) {
		n.Start()
	}
	s.RunFor(settleTime)
}

func (s uncheckedScenario) cutAllPower() {
	for _, machine := range s.Machines {
		machine.LosePower()
	}
}

func (s *scenario) awaitState(n *sim.Node) {
	s.t.Helper()
	s.waitUntil(n.Name+" to have a cluster state", func() bool { return n.Local.Revision != 0 })
}

// requireNoCluster also requires that the status of every running node of letters contains expected.
func (s uncheckedScenario) requireNoCluster(letters, expected string) {
	s.t.Helper()
	for _, n := range s.listNodes(letters) {
		state, detail := n.StateMachine().State()
		s.require(n.Local.Revision == 0 && len(n.StateMachine().InspectReplicas()) == 0 && state == node.StateRecovering && strings.Contains(detail, expected),
			fmt.Sprintf("%s to hold nothing and to mention %q, but it has revision %d and reports: %s", n, expected, n.Local.Revision, detail))
	}
}

// requireOneCluster requires that all running nodes have one cluster state, which has a controller.
func (s uncheckedScenario) requireOneCluster() {
	s.t.Helper()
	s.require(s.GetController() != nil, "a controller")
	for _, n := range s.Nodes {
		s.require(!n.IsRunning() || n.Local.Origin == s.GetController().Local.Origin, n.Name+" to have the controller's cluster state")
	}
	s.writeValue(firstTilePath, cell.NewText("v"))
}

func (s uncheckedScenario) initCluster(name string, abandonedOrigins ...uint64) (err error) {
	s.t.Helper()
	isDone := false
	s.GetNode(name).Submit(func(machine *node.Node) {
		machine.InitCluster(abandonedOrigins, func(result error) { isDone, err = true, result })
	})
	s.waitUntil("the command to end", func() bool { return isDone })
	s.RunFor(settleTime)
	return err
}

// removeStoredState leaves n the directory that format 2 had while its node served from a file.
func (s *scenario) removeStoredState(n *sim.Node) {
	s.t.Helper()
	n.Stop()
	disk, identity, options := memdisk.New(), storage.Identity{ClusterID: n.Local.ClusterID, NodeName: n.Name}, storage.Options{IsSynchronous: true}
	store, _, err := storage.OpenDirectory(disk, identity, options, nil)
	s.require(err == nil, fmt.Sprint("an empty store, but: ", err))
	_, _, err = storage.OpenDirectory(n.Disk, identity, options, func(block []byte) error {
		return codec.VisitFrames(block, func(frame []byte) error {
			var entry stored.Entry
			if err := entry.Decode(frame); err != nil || entry.Type == stored.EntryClusterState {
				return err
			}
			return store.Append(entry.AppendFrame(nil))
		})
	})
	s.require(err == nil, fmt.Sprint("a copy of the store, but: ", err))
	disk.EndProcess()
	n.Disk = disk
}

func TestEmptyNodesNeedBootstrap(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc", "first@a"))
	s.Options.Configure = func(config *node.Config) { config.Bootstrap = false }
	s.startAndSettle("abc")
	s.requireNoCluster("abc", "--bootstrap")

	s.GetNode("a").Stop()
	s.Options.Configure = nil
	s.startAndSettle("a")
	s.requireOneCluster()
}

func TestBootstrapWaitsForEveryNode(t *testing.T) {
	for _, missing := range []string{"x", "z"} {
		s, running := newUnchecked(t, makeGroupFile(1, "abc xyz", "first@a")), strings.ReplaceAll("abcxyz", missing, "")
		s.startAndSettle(running)
		s.requireNoCluster(running, fmt.Sprintf("waiting for node %q", missing))
		s.startAndSettle(missing)
		s.requireOneCluster()
	}
}

func TestBootstrapWaitsForEqualFiles(t *testing.T) {
	unapplied := makeGroupFile(2, "abc xyz", "first@a", "added@b")
	unapplied.Tiles[0].PrivateStrips = append(unapplied.Tiles[0].PrivateStrips, "extra")
	for name, file := range map[string]*topology.File{"z": makeGroupFile(1, "abc xyz", "first@a"), "a": unapplied} {
		s := newUnchecked(t, makeGroupFile(2, "abc xyz", "first@a", "added@b"))
		n := s.GetNode(name)
		n.Machine.Topology = s.compile(file)
		s.startAndSettle("abcxyz")
		s.requireNoCluster("abcxyz", `differs from that of node "z"`)
		s.require(s.initCluster("z") != nil, "init to be refused too")

		n.Stop()
		n.Machine.InstallTopology()
		s.startAndSettle(name)
		s.requireOneCluster()
		s.writeValue(addedTilePath, cell.NewText("v"))
	}
}

func TestInitCreatesTheClusterWithoutMissingNodes(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"))
	s.startAndSettle("b")
	s.require(s.initCluster("b") != nil, "one machine to be refused")
	s.startAndSettle("cx")
	s.require(s.initCluster("b") != nil, "a node other than the last running one to be refused")
	s.requireNoCluster("bcx", "sheaf cluster init")

	s.require(s.initCluster("x") == nil, "the cluster to be created")
	s.writeValue(firstTilePath, cell.NewText("kept"))
	s.require(s.initCluster("x") != nil, "a second init to be refused")
	s.startAndSettle("ayz")
	s.requireShownValue(firstTilePath, "kept")
	s.requireOneCluster()
}

// The creator z fails when only it has the first revision.
func TestCreatorResumes(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		s := newUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"))
		z, withheld := s.GetNode("z"), s.withholdState(nil)
		s.startAndSettle("abcxyz")
		origin := z.Local.Origin
		if z.Machine.LosePower(); isWiped {
			z.Machine.Wipe()
		}
		s.remove(withheld)
		s.RunFor(settleTime)
		s.startAndSettle("z")
		s.require(origin != 0 && (z.Local.Origin != origin) == isWiped, "a new origin only after a wipe")
		s.requireOneCluster()
	}
}

func TestDelayedStateOfAWipedCreatorIsIgnored(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc", "first@a"))
	a, c := s.GetNode("a"), s.GetNode("c")
	var deltas []*sim.Packet
	s.Network.Intercept = func(packet *sim.Packet) bool {
		isDelta := slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool {
			return part.MessageType() == wire.TypeStateDelta || part.MessageType() == wire.TypeCompressed
		})
		if isDelta && packet.To == a {
			deltas = append(deltas, packet)
		}
		return isDelta
	}
	s.startAndSettle("abc")
	c.Machine.Wipe()
	s.RunFor(settleTime)
	s.startAndSettle("c")
	s.require(c.Local.Origin != 0 && c.Local.Origin != deltas[0].OriginGeneration.Origin, "c to have created another state")
	s.Network.Intercept = nil
	s.Network.Deliver(deltas[0])
	s.RunFor(settleTime)
	s.requireOneCluster()
}

// Each node is empty when it answers the wiped creator, but a fetches the state from b in between.
func TestStateThatMovesBetweenAnswersIsFound(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc", "first@a"))
	a, b, c := s.GetNode("a"), s.GetNode("b"), s.GetNode("c")
	withheld := s.withholdState(a)
	b.StallDisk(time.Hour)
	s.StartAll()
	s.awaitState(b)
	origin := b.Local.Origin
	c.Machine.Wipe()
	s.isolate(b)
	s.remove(withheld)
	s.RunFor(settleTime)
	s.startAndSettle("c")
	s.isolate(c)
	s.awaitState(a)
	b.Machine.Wipe()
	b.StallDisk(0)
	s.isolate(a)
	s.startAndSettle("b")
	s.Network.Heal()
	s.RunFor(settleTime)
	s.require(c.Local.Origin == origin, "c to fetch the first state")
	s.requireOneCluster()
}

func TestLogsWithoutAClusterStateCreateOneWithoutBootstrap(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), 1)
	s.writeValue(firstTilePath, cell.NewText("kept"))
	for _, n := range s.Nodes {
		s.removeStoredState(n)
	}
	s.startAndSettle("abcxyz")
	s.requireShownValue(firstTilePath, "kept")
	s.require(s.takeSurvey(s.GetNode("z")).IsRedundant, "the new cluster state to have a controller")
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	// Each restart raises the epochs of the trial. A restart of the controller also adds a clusterstate.Gap, after which
	// the revision alone shows another history. Without a gap, only the origin does.
	for name, restartedNodes := range map[string][]string{
		"with revision gaps":    {"abc", "abc", "abc"},
		"without revision gaps": {"a", "a", "a"},
	} {
		t.Run(name, func(t *testing.T) {
			file := makeGroupFile(1, "abc", "first@a")
			trial := startUnchecked(t, file, 2)
			trial.writeValue(firstTilePath, cell.NewText("trial"))
			for _, letters := range restartedNodes {
				for _, n := range trial.listNodes(letters) {
					n.Machine.LosePower()
				}
				trial.startAndSettle(letters)
			}
			trial.require((len(trial.State.Gaps) > 0) == (name == "with revision gaps"), "a cluster state "+name)
			trial.cutAllPower()

			s := startUnchecked(t, file, 1)
			c := s.GetNode("c")
			s.writeValue(firstTilePath, cell.NewText("kept"))
			c.ReplaceDisk(trial.GetNode("c").Disk)
			s.startAndSettle("c")
			s.RunFor(time.Minute)
			s.requireShownValue(firstTilePath, "kept")
			s.require(!s.takeSurvey(c).IsRedundant && !s.takeSurvey(s.GetNode("a")).IsRedundant, "no report of redundancy")

			c.Machine.Wipe()
			s.startAndSettle("c")
			s.requireOneCluster()
		})
	}
}

// The added nodes are each other's backups, and start before their file is applied.
func TestBootstrapOnAddedNodesDoesNothing(t *testing.T) {
	for name, earlier := range map[string]*topology.File{
		"no other generation":           nil,
		"a generation has deleted data": makeGroupFile(2, "abc xyz", "first@a"),
		"a generation lacks the tile":   makeGroupFile(2, "abc def xyz", "first@a", "unrelated@x"),
	} {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a", "unrelated@x"), 1)
			s.writeValue(firstTilePath, cell.NewText("kept"))
			file := makeGroupFile(3, "abc def xyz", "first@d", "unrelated@x", "added@d")
			s.startWithBootstrap(file)
			s.RunFor(time.Minute)
			s.requireNoCluster("def", "apply a topology")
			if earlier != nil {
				s.applyFile(earlier)
			}
			s.require(!s.hasOwner("added"), "no owner of a tile that is not applied")

			s.applyFile(file)
			s.writeValue(addedTilePath, cell.NewText("written after the apply"))
			s.applyFile(makeGroupFile(4, "abc def xyz", "first@a", "added@d"))
			s.RunFor(settleTime)
			s.requireShownValue(addedTilePath, "written after the apply")
			s.requireShownValue(firstTilePath, "kept")
		})
	}
}

// Only d, e and f have the cluster state. The file of the added nodes lacks a tile.
func TestAddedNodesCreateNoSecondStateWhileTheFirstIsDown(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc def", "first@a", "added@d"))
	s.Options.Configure = func(config *node.Config) { config.Bootstrap = true }
	for _, n := range s.listNodes("abc") {
		s.withholdState(n)
	}
	s.startAndSettle("abcdef")
	s.writeValue(addedTilePath, cell.NewText("kept"))
	s.cutAllPower()
	s.rules = nil
	s.SetTopology(s.compile(makeGroupFile(2, "abc def xyz", "first@a")))
	s.startAndSettle("abcxyz")
	s.RunFor(time.Minute)
	s.requireNoCluster("abcxyz", `node "d", node "e", node "f"`)

	s.cutAllPower()
	s.startAndSettle("abcdef")
	s.requireShownValue(addedTilePath, "kept")
	s.requireOneCluster()
}

// Only a has fetched the state when the creator is wiped, whose next file names other replicas of that state.
func TestControllerIsElectedAfterTheCreatorIsWiped(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc", "first@a"))
	c, withheld := s.GetNode("c"), s.withholdState(s.GetNode("b"))
	s.startAndSettle("abc")
	s.cutAllPower()
	s.remove(withheld)
	c.Machine.Wipe()
	c.Machine.Topology = s.compile(makeGroupFile(2, "abc xyz", "first@a"))
	s.AddNodes(c.Machine.Topology)
	s.startAndSettle("abc")
	s.requireOneCluster()
	s.require(s.takeSurvey(c).IsRedundant, "the controller to answer c")
}

func TestNodeRejoinsAfterAllOtherNodesWereReplaced(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
		a := s.GetNode("a")
		image := a.Machine.TakeImage()
		s.applyFile(makeGroupFile(2, "abcde", "first@a"))
		s.applyFile(makeGroupFile(3, "ade", "first@a"))
		if a.Machine.RollBack(image); isWiped {
			// The file lists no present peer, so nothing distinguishes this cluster from another that lists a.
			a.Machine.Wipe()
			s.startAndSettle("a")
			s.require(a.Local.Revision == 0, "a to take no state from a peer that its file lacks")
			a.Stop()
			a.Machine.InstallTopology()
		}
		s.startAndSettle("a")
		s.require(a.Local.Revision != 0 && a.Local.Generation == 3, fmt.Sprintf("a to install generation 3, but it has generation %d", a.Local.Generation))
	}
}

// A replica of the tile and of the cluster state fails before either log exists.
func TestOneFailureDoesNotStopTheCreation(t *testing.T) {
	for _, name := range []string{"a", "b"} {
		s := newUnchecked(t, makeGroupFile(1, "abcd", "first@a"))
		s.StartAll()
		s.awaitState(s.GetNode("d"))
		s.GetNode(name).Machine.Wipe()
		s.RunFor(3 * settleTime)
		s.requireOneCluster()
	}
}

// c has never received the log, and b has lost it.
func TestRestartedReplicaDoesNotProveThatALogIsNew(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"))
	a, b, c := s.GetNode("a"), s.GetNode("b"), s.GetNode("c")
	intercept[wire.Report](s.scenario, nil, nil)
	appends, queries := intercept[wire.Append](s.scenario, a, c), observe[wire.CreationQuery](s.scenario, nil, b)
	s.StartAll()
	s.awaitOwner(a, "first")
	s.writeValue(firstTilePath, cell.NewText("kept"))
	a.Crash()
	b.Machine.Wipe()
	b.Start()
	s.deliver(queries)
	s.RunFor(time.Minute)
	s.require(b.Local.GetRouteByName("first").IsNew && !s.hasOwner("first"), "b and c to create no second log")
	s.remove(appends)
	s.startAndSettle("a")
	s.requireShownValue(firstTilePath, "kept")
}

// Only a stores the epoch that it has founded with b. Then b and c found another, and b loses its disk.
func TestUncommittedEpochOfTwoFoundersDoesNotOutliveTheirLog(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"))
	a, b, c := s.GetNode("a"), s.GetNode("b"), s.GetNode("c")
	withheld, appends := s.withholdState(c), intercept[wire.Append](s.scenario, a, b)
	s.StartAll()
	s.waitUntil("a to store an epoch", appends.hasMatched)
	s.isolate(a)
	s.remove(withheld, appends)
	s.waitUntil("b or c to own the tile", func() bool { return s.hasOwner("first") })
	s.writeValue(firstTilePath, cell.NewText("kept"))
	b.Machine.Wipe()
	s.isolate(c)
	b.Start()
	s.require(!s.RunUntil(time.Minute, func() bool { return isOwner(a, "first") || isOwner(b, "first") }), "a and b to wait for c")
	s.Network.Heal()
	s.RunFor(settleTime)
	s.requireShownValue(firstTilePath, "kept")
}

// The image of a has no log, and a revision in which the tile is new. The wiped b and c fetch that revision from it.
func TestImageOfTheFirstRevisionCreatesNoSecondLog(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc def xyz", "first@a"))
	a, former, queries := s.GetNode("a"), s.listNodes("abc"), intercept[wire.Query](s.scenario, nil, nil)
	s.startAndSettle("abcdefxyz")
	image := a.Machine.TakeImage()
	s.remove(queries)
	s.RunFor(settleTime)
	s.writeValue(firstTilePath, cell.NewText("kept"))
	for _, n := range former {
		n.Machine.Wipe()
		s.RunFor(2 * time.Minute)
	}
	s.isolate(former...)
	a.Machine.RollBack(image)
	s.startAndSettle("abc")
	s.RunFor(time.Minute)
	s.require(former[2].Local.GetRouteByName("first").IsNew && !isOwner(a, "first"), "a not to create the tile again")
	s.requireShownValue(firstTilePath, "kept")
}

// The empty nodes a and b hear only c, and join its cluster. Together they are all replicas of the tile and of that cluster's state.
func TestEmptyNodesDoNotReviveTheClusterOfAForeignDirectory(t *testing.T) {
	file := makeGroupFile(1, "ABCD abc", "first@a")
	trial := startUnchecked(t, file, 2)
	trial.cutAllPower()

	s := startUnchecked(t, file, 1)
	s.ForeignOrigin = trial.State.Origin
	s.isolate(s.listNodes("abc")...)
	for _, n := range s.listNodes("abc") {
		n.Machine.Wipe()
	}
	s.GetNode("c").ReplaceDisk(trial.GetNode("c").Disk)
	s.startAndSettle("abc")
	s.RunFor(stallTimeout)
	for _, n := range s.listNodes("abc") {
		s.require(n.Local.Origin == trial.State.Origin, n.Name+" to have joined the trial")
		_, writeErr := s.tryWriteAt(n, firstTilePath, cell.NewText("v"))
		_, readErr := s.tryReadAt(n, firstTilePath)
		s.require(writeErr != nil && readErr != nil, n.Name+" to refuse a write and a read")
	}
}

// startFoundersBesideForeignDirectory lets the founders c and d hear only e, the creator, which now has another cluster's directory.
func startFoundersBesideForeignDirectory(t *testing.T) uncheckedScenario {
	t.Helper()
	file := makeGroupFile(1, "abcde", "first@a")
	trial := startUnchecked(t, file, 2)
	trial.cutAllPower()

	s := newUnchecked(t, file)
	s.ForeignOrigin = trial.State.Origin
	withheld := []*rule{s.withholdState(s.GetNode("c")), s.withholdState(s.GetNode("d"))}
	s.StartAll()
	s.RunFor(settleTime)
	s.isolate(s.listNodes("cde")...)
	s.GetNode("e").ReplaceDisk(trial.GetNode("e").Disk)
	s.remove(withheld...)
	s.startAndSettle("e")
	return s
}

func TestFoundersDoNotJoinTheClusterOfAForeignDirectory(t *testing.T) {
	s := startFoundersBesideForeignDirectory(t)
	for _, n := range s.listNodes("cd") {
		_, detail := n.StateMachine().State()
		s.require(n.Local.Origin == 0 && strings.Contains(detail, "has helped to create"), n.Name+" to stay empty, but it reports: "+detail)
	}
	s.GetNode("e").Machine.Wipe()
	s.Network.Heal()
	s.cutAllPower()
	s.StartAll()
	s.RunFor(3 * settleTime)
	s.requireOneCluster()
}

// The creation that a founder took part in may have been abandoned.
func TestFounderJoinsAnotherClusterAfterATimeout(t *testing.T) {
	s := startFoundersBesideForeignDirectory(t)
	s.RunFor(time.Minute)
	s.require(s.GetNode("c").Local.Origin == s.ForeignOrigin, "c to join the only cluster that it reaches")
}

// Every process restarts before a log exists, so none is a founder.
func TestDeclarationLetsTwoReplicasCreateTheLogs(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc", "first@a"))
	queries := s.interceptAllQueries(nil)
	s.startAndSettle("abc")
	s.cutAllPower()
	s.remove(queries)
	s.startAndSettle("ac")
	s.RunFor(3 * settleTime)
	s.require(!s.hasOwner("first"), "the creation to wait for b")
	for _, n := range s.listNodes("ac") {
		n.Submit(func(machine *node.Node) { machine.DeclareLost("b") })
	}
	s.RunFor(3 * settleTime)
	s.requireOneCluster()
}

// interceptAllQueries includes those for the cluster state's log. to may be nil.
func (s uncheckedScenario) interceptAllQueries(to *sim.Node) *rule {
	r := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
		return packet.MessageType() == wire.TypeQuery && (to == nil || packet.To == to)
	}}
	s.rules = append(s.rules, r)
	return r
}

// The first epoch lists no disk of b, which therefore looks as wiped as c.
func TestWipeAfterCreationByTwoFoundersLeavesAController(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc", "first@a"))
	queries := s.interceptAllQueries(s.GetNode("b"))
	s.StartAll()
	s.RunFor(3 * settleTime)
	s.requireOneCluster()
	s.cutAllPower()
	s.remove(queries)
	s.GetNode("c").Machine.Wipe()
	s.StartAll()
	s.RunFor(3 * settleTime)
	s.requireOneCluster()
}

func TestDeclarationReachesANodeThatHasNoStateYet(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc", "first@c"))
	withheld := s.withholdState(s.GetNode("b"))
	s.StartAll()
	s.RunFor(2 * settleTime)
	s.GetNode("c").Machine.Wipe()
	s.RunFor(settleTime)
	for _, n := range s.listNodes("ab") {
		n.Submit(func(machine *node.Node) { machine.DeclareLost("c") })
	}
	s.RunFor(settleTime)
	s.remove(withheld)
	s.RunFor(3 * settleTime)
	s.requireOneCluster()
}

// The first epoch that b learns is older than the declaration, and must not end it.
func TestDeclarationReachesAReplicaThatWasBehind(t *testing.T) {
	for _, declarationCount := range []int{1, 2} {
		s := newUnchecked(t, makeGroupFile(1, "abc", "first@a"))
		withheld := s.withholdState(s.GetNode("b"))
		s.StartAll()
		s.RunFor(2 * settleTime)
		s.GetNode("c").Machine.Wipe()
		s.RunFor(settleTime)
		for range declarationCount {
			for _, n := range s.listNodes("ab") {
				n.Submit(func(machine *node.Node) { machine.DeclareLost("c") })
			}
			s.remove(withheld)
			s.RunFor(2 * settleTime)
		}
		s.requireOneCluster()
	}
}
