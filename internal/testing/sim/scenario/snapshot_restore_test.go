package scenario

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/restorer"
)

const (
	closingCall    = "step 1"
	loadingCall    = "step 2"
	completionCall = "step 3"
)

// listRestoreCalls returns the distinct calls of an undisturbed command.
func listRestoreCalls(t *testing.T, saved savedCluster) (calls []string) {
	t.Helper()
	s := startTarget(t, 1, nil, saved)
	err := s.restoreWithHook(saved, func(_ int, description string) error {
		calls = append(calls, description)
		return nil
	})
	s.require(err == nil && strings.Contains(strings.Join(calls, ","), "load r 1"),
		fmt.Sprintf("a tile with two parts, but the calls are %q: %v", calls, err))
	return calls
}

func TestRestoreKeepsEveryCellOnOtherAndFewerMachines(t *testing.T) {
	saved := saveLine(t, 1, 3)
	saved.require(strings.Count(saved.shown["q/line/peak/conflict"], "{") == 4,
		"a conflict, but it is "+saved.shown["q/line/peak/conflict"])
	s := startTarget(t, 2, nil, saved)
	s.requireRestore(saved)
	s.require(s.State.Origin != saved.State.Origin && s.State.Document.Generation == 1,
		"an identity of its own, and the generation of its file")
	read := s.awaitRead(s.checker.ReadOverlap(promise.OverlapQuery{Tile: "r", Overlap: "q-r", Timeout: time.Second}, nil))
	s.require(read.Status == node.StatusAgreed, "an agreed read")

	// The restored cluster can change, and be saved and restored in turn.
	s.commitRequests(makeTileRequest("t/line/peak/conflict"))
	next := saved.makeTargetFile()
	next.Generation, next.Tiles, next.Overlaps = 2, next.Tiles[1:], next.Overlaps[1:]
	s.awaitOperation(s.beginApply(next))
	s.losePowerEverywhere()
	s.requireConvergence()
	savedAgain := s.saveCluster()
	startTarget(t, 3, nil, savedAgain).requireRestore(savedAgain)
}

func TestRestoreGivesTheCellsToTilesThatTheSnapshotLacks(t *testing.T) {
	saved := saveLine(t, 1, 0)
	file, larger := saved.makeTargetFile(), makeOffsetLineFile(1, "p", "q")
	larger.Tiles[0].Node = "x"
	file.Tiles, file.Overlaps = append(file.Tiles, larger.Tiles[0]), append(file.Overlaps, larger.Overlaps...)
	s := newScenario(t, file, 2, nil)
	s.checker.ExpectRestore(saved.source, saved.checker)
	s.startAll()
	s.require(s.restoreWithHook(saved, nil) == nil, "the restore to succeed")
	s.require(s.describeCells()["p/line/late/joined"] == saved.shown["q/line/late/joined"], "the added tile to show the strip's cells")
	s.commitRequests(makeTileRequest("p/line/peak/departed"))
	s.requireConvergence()
}

func TestRestoreRefusesAClusterWithAWriteAndChangesNothing(t *testing.T) {
	saved := saveLine(t, 1, 0)
	for _, isPurged := range []bool{false, true} {
		s := startTarget(t, 2, func(config *node.Config) { config.PurgeDelay, config.MinRewriteBytes = 100*time.Millisecond, 1 }, saved)
		// The purge of that many keys is followed by a log rewrite, which leaves only a watermark.
		request := &promise.Request{Tile: "t"}
		for index := range 100 {
			request.Writes = append(request.Writes,
				&promise.Write{Key: promise.Key{Strip: "t", Field: "note", Name: fmt.Sprint(index)}, IsDelete: isPurged})
		}
		s.commitRequests(request)
		s.RunFor(stepTimeout)
		s.losePowerEverywhere()
		s.startAll()
		s.require((len(s.describeCells()) == 0) == isPurged, "only the deleted keys to be purged")
		err := s.restoreWithHook(saved, nil)
		s.require(errors.Is(err, restorer.ErrHasWrites), fmt.Sprint("a refusal, but: ", err))
		s.require(s.State.Restore.Attempt == 0, "no tile to have been closed")
		s.requireConvergence()
	}
}

func TestRestoreIsRefusedBeforeTheUpgradeIsFinalized(t *testing.T) {
	saved := saveLine(t, 1, 0)
	s := newScenario(t, saved.makeTargetFile(), 2, nil)
	s.Options.ClusterVersion = version.Lowest
	s.checker.ExpectRestore(saved.source, saved.checker)
	s.startAll()
	err := s.restoreWithHook(saved, nil)
	s.require(err != nil && strings.Contains(err.Error(), "finalize-upgrade"), fmt.Sprint("a refusal that names the command, but: ", err))
	s.finalizeUpgrade()
	s.requireRestore(saved)
}

// The checker fails the test if a write is acknowledged and the restore goes on.
func TestWriteThatRacesWithARestoreIsKeptOrRefused(t *testing.T) {
	saved := saveLine(t, 1, 3)
	outcomes := map[string]int{}
	for raceIndex := range listRestoreCalls(t, saved) {
		s := startTarget(t, uint64(raceIndex), nil, saved)
		request, wasClosed := makeTileRequest("q/q/note/racing"), false
		err := s.restoreWithHook(saved, func(index int, _ string) error {
			if wasClosed = wasClosed || s.State.IsRestoring(); index == raceIndex {
				s.checker.SubmitWrite(request, nil)
			}
			return nil
		})
		s.require(err == nil || errors.Is(err, restorer.ErrHasWrites), fmt.Sprint("a success or a refusal, but: ", err))
		s.requireConvergence()
		s.commitRequests(makeTileRequest("r/line/note/later"))
		outcomes[fmt.Sprintf("refused %t, closed %t", err != nil, wasClosed)]++
	}
	if len(outcomes) != 3 {
		t.Errorf("the outcomes are %v, expected refusals before and after the closing, and successes", outcomes)
	}
}

// Node y never learns that the tiles are closed. It must not serve one, whichever other node fails.
func TestNodeThatMissedTheClosingTakesNoTile(t *testing.T) {
	saved := saveLine(t, 1, 0)
	s := startTarget(t, 2, nil, saved)
	x, y := s.GetNode("x"), s.GetNode("y")
	s.awaitOperation(s.Control(controller.Command{MoveTile: s.GetTileID("r"), ToNode: x.ID}))
	s.RunFor(settleTime)
	var withheld *rule
	err := s.restoreWithHook(saved, func(_ int, description string) error {
		switch description {
		case closingCall:
			withheld = s.withholdState(y)
		case loadingCall:
			x.Crash()
			rivals := s.reserveElection("q", y)
			s.RunFor(settleTime)
			request := makeTileRequest("q/q/note/late")
			request.Node = y
			s.requireFailure(s.checker.SubmitWrite(request, nil))
			s.remove(withheld, rivals)
			x.Start()
		}
		return nil
	})
	s.require(err == nil && withheld.hasMatched(), fmt.Sprint("the restore to succeed, but: ", err))
	s.requireConvergence()
}

func TestInterruptedRestoreServesNothingAndCanBeRepeated(t *testing.T) {
	saved, other := saveLine(t, 1, 3), saveLine(t, 2, 1)
	faults := map[string]func(*scenario){
		"command":    func(*scenario) {},
		"controller": func(s *scenario) { s.GetController().Crash() },
		"disk":       func(s *scenario) { s.GetNode("x").Machine.Wipe() },
		"power":      (*scenario).losePowerEverywhere,
	}
	for stopIndex, call := range listRestoreCalls(t, saved) {
		for name, injectFault := range faults {
			t.Run(fmt.Sprintf("%s fails before call %d, %s", name, stopIndex, call), func(t *testing.T) {
				t.Parallel()
				s := startTarget(t, uint64(stopIndex), nil, saved, other)
				err := s.restoreWithHook(saved, func(index int, _ string) error {
					if index < stopIndex {
						return nil
					}
					injectFault(s)
					return errInterrupted
				})
				s.require(errors.Is(err, errInterrupted), fmt.Sprint("an interruption, but: ", err))
				s.StartAll()
				s.RunFor(settleTime)
				repeated := saved
				if s.State.IsRestoring() {
					s.requireClosed()
					repeated = []savedCluster{saved, other}[stopIndex%2]
				}
				s.requireRestore(repeated)
				s.requireConvergence()
			})
		}
	}
}

func (s *scenario) requireClosed() {
	s.t.Helper()
	s.require(s.countAnswers() == 0, "no read, watch or write to succeed")
	for _, n := range s.Nodes {
		state, detail := n.StateMachine().State()
		s.require(state == node.StateRecovering && strings.Contains(detail, "sheaf snapshot restore"),
			n.Name+" to report the restore, but it reports: "+detail)
	}
	operation := s.Control(controller.Command{})
	s.awaitOperation(operation)
	s.require(len(operation.Progress.Activities) > 0 && operation.Progress.Activities[0].Kind == "restore",
		"the controller to report the restore")
}

func TestRestoreOutlastsTheFailureOfAnyMachine(t *testing.T) {
	saved := saveLine(t, 1, 3)
	for failureIndex := range listRestoreCalls(t, saved) {
		s := startTarget(t, uint64(failureIndex), nil, saved)
		err := s.restoreWithHook(saved, func(index int, _ string) error {
			if index == failureIndex {
				s.Machines[index%len(s.Machines)].LosePower()
			}
			return nil
		})
		s.require(err == nil, fmt.Sprintf("the restore to outlast a failure before call %d, but: %v", failureIndex, err))
		s.requireConvergence()
		s.requireCells(saved.shown)
	}
}

func TestOneOfTwoConcurrentRestoresCompletes(t *testing.T) {
	first, second := saveLine(t, 1, 3), saveLine(t, 2, 1)
	calls := listRestoreCalls(t, first)
	for raceIndex := range calls {
		// The second command either completes, or is killed after it has loaded a part.
		for _, isKilled := range []bool{false, true} {
			s := startTarget(t, uint64(raceIndex), nil, first, second)
			var secondErr error
			firstErr := s.restoreWithHook(first, func(index int, _ string) error {
				if index == raceIndex {
					secondErr = s.restoreWithHook(second, func(_ int, description string) error {
						if isKilled && description == "load r 0" {
							return errInterrupted
						}
						return nil
					})
				}
				return nil
			})
			s.require(firstErr != nil || secondErr != nil, "at most one command to succeed")
			switch {
			case firstErr == nil:
				s.requireCells(first.shown)
			case secondErr == nil:
				s.requireCells(second.shown)
			default:
				s.require(isKilled && s.State.IsRestoring(),
					fmt.Sprintf("one command to succeed, but they return %v, and %v", firstErr, secondErr))
				s.requireRestore(first)
			}
			s.requireConvergence()
		}
	}
}

func TestCompletedRestoreIsNotRepeated(t *testing.T) {
	saved, other := saveLine(t, 1, 3), saveLine(t, 2, 0)
	s := startTarget(t, 2, func(config *node.Config) { config.MinRewriteBytes = 1 }, saved, other)
	s.requireRestore(saved)
	completed := s.State.Restore
	s.requireRestore(saved)
	s.require(errors.Is(s.restoreWithHook(other, nil), restorer.ErrHasWrites), "another snapshot to be refused")

	// Enough writes for a log rewrite, after which no record of a write remains.
	for range 100 {
		s.commitRequests(makeTileRequest("t/t/note/new"))
	}
	for range 100 {
		s.commitRequests(makeTileRequest("s/line/note/new"))
	}
	s.losePowerEverywhere()
	s.startAll()
	err := s.restoreWithHook(saved, nil)
	s.require(errors.Is(err, restorer.ErrHasWrites) && reflect.DeepEqual(s.State.Restore, completed),
		fmt.Sprint("a refusal that changes nothing, but: ", err))
	for _, n := range s.Nodes {
		target := promise.Target{Node: n, AllowsStale: true, IsReplicaRead: true}
		read := s.awaitRead(s.checker.ReadTile(promise.TileQuery{Target: target, Tile: "t", Timeout: time.Second}, nil))
		s.require(read.Err == nil, fmt.Sprint("the replica of a rewritten log to answer, but: ", read.Err))
	}
}

func TestReplicaWithPartOfTheSnapshotAnswersNoStaleRead(t *testing.T) {
	saved := saveLine(t, 1, 10)
	s := startTarget(t, 2, nil, saved)
	var lagging *sim.Node
	var appends *rule
	err := s.restoreWithHook(saved, func(_ int, description string) error {
		if description == "load r 1" {
			s.RunFor(settleTime)
			lagging = s.ListReplicas("r")[2]
			appends = intercept(s, nil, lagging, func(request *wire.Append) bool { return request.Tile == s.GetTileID("r") })
		}
		return nil
	})
	s.require(err == nil, fmt.Sprint("the restore to succeed, but: ", err))
	s.waitUntil("the replica's node to learn of the completion", func() bool {
		return !lagging.StateMachine().ClusterState().IsRestoring()
	})
	query := promise.TileQuery{
		Target: promise.Target{Node: lagging, AllowsStale: true, IsReplicaRead: true}, Tile: "r", Timeout: time.Second,
	}
	s.require(s.awaitRead(s.checker.ReadTile(query, nil)).Err != nil, "a refusal")
	s.remove(appends)
	s.RunFor(settleTime)
	s.require(s.awaitRead(s.checker.ReadTile(query, nil)).Err == nil, "an answer from the replica that has caught up")
}

func TestTopologyCannotChangeDuringARestore(t *testing.T) {
	saved := saveLine(t, 1, 0)
	next := saved.makeTargetFile()
	next.Generation, next.Fields = 2, append(next.Fields, topology.FieldSpec{Name: "added", Type: "text"})
	for _, call := range []string{closingCall, loadingCall, completionCall} {
		s := startTarget(t, 2, nil, saved)
		var operation *sim.Operation
		err := s.restoreWithHook(saved, func(_ int, description string) error {
			if description == call && operation == nil {
				operation = s.beginApply(next)
				s.waitUntil("the apply to end", func() bool { return operation.IsDone })
			}
			return nil
		})
		s.require((err == nil) != (operation.Err == nil),
			fmt.Sprintf("one to fail before %s, but the restore returns %v and the apply %v", call, err, operation.Err))
		s.requireRestore(saved)
	}
}

// The only spare machine is drained, so the removal of x cannot end.
func TestRestoreIsRefusedWhileARemovalWaits(t *testing.T) {
	saved := saveLine(t, 1, 0)
	s := startTarget(t, 2, nil, saved)
	file := saved.makeTargetFile()
	file.Generation, file.Nodes = 2, makeGroupFile(2, "xyzw").Nodes
	s.awaitOperation(s.beginApply(file))
	s.awaitOperation(s.Control(controller.Command{Drain: "w"}))
	smaller := saved.makeTargetFile()
	smaller.Generation, smaller.Nodes = 3, file.Nodes[1:]
	for index := range smaller.Tiles {
		smaller.Tiles[index].Node = "y"
	}
	removal := s.beginApply(smaller)
	s.RunFor(settleTime)
	s.require(!removal.IsDone && s.State.IsPreparingChange(), "the removal to wait")

	start := s.Now()
	err := s.restoreWithHook(saved, nil)
	s.require(err != nil && strings.Contains(err.Error(), controller.ErrRestoreDuringApply.Error()), fmt.Sprint("a refusal, but: ", err))
	s.require(s.Now()-start < time.Second && s.State.Restore.Attempt == 0, "the refusal to come at once, and to close no tile")

	removal.Cancel()
	s.waitUntil("the controller to cancel the removal", func() bool { return !s.State.IsPreparingChange() })
	s.requireRestore(saved)
}

func TestRestoredTileAnswersARetryFromItsReceipt(t *testing.T) {
	saved := saveLine(t, 1, 0)
	// The request supersedes the write of a former member and that of a present one.
	request := makeTileRequest("t/line/peak/conflict")
	request.Producer, request.Sequence = "gateway", 7
	saved.commitRequests(request)
	saved = saved.saveCluster()
	s := startTarget(t, 2, nil, saved)
	s.requireRestore(saved)
	s.losePowerEverywhere()
	s.startAll()
	s.checker.RetrySavedRequest(saved.checker, request)
	s.waitUntil("the first answer again", func() bool { return s.checker.SavedRetryCount == 1 })
	s.requireCells(saved.shown)
}

func TestWritesOfASlowClockSupersedeTheRestoredOnes(t *testing.T) {
	saved := saveLine(t, 1, 0)
	saved.require(saved.PollUntil(5*stepTimeout, time.Second, func() bool {
		return saved.checker.FindUnpurged() == ""
	}), "the delete to be purged")
	saved = saved.saveCluster()
	s := startTarget(t, 2, nil, saved)
	for _, machine := range s.Machines {
		machine.SetWallClock(-24*time.Hour, false)
	}
	s.requireRestore(saved)
	purged, conflict := makeTileRequest("q/line/note/deleted"), makeTileRequest("q/line/peak/conflict")
	s.commitRequests(purged, conflict)
	s.requireConvergence()
	for _, request := range []*promise.Request{purged, conflict} {
		write := request.Writes[0]
		cells, _ := s.checker.Inspect("t", "line")
		s.require(slices.Equal(listLiveVersions(cells[write.Key]), []cell.Version{write.Version}),
			fmt.Sprintf("the far end of the line to show only %v", write))
	}
}

func TestOnlyACompleteRestoreReplacesACluster(t *testing.T) {
	saved := saveLine(t, 1, 3)
	s := startTarget(t, 2, nil, saved)
	runCommand := func(replacedOrigin uint64, interruptedCall string) error {
		command := s.NewRestorer()
		command.Options.ReplacedOrigin = replacedOrigin
		command.BeforeCall = func(description string) error {
			if description == interruptedCall {
				return errInterrupted
			}
			return nil
		}
		_, err := command.Run(saved.source)
		return err
	}
	sourceOrigin := saved.source.State.Origin
	err := runCommand(sourceOrigin, fmt.Sprint("step ", clusterstate.RestoreComplete))
	s.require(errors.Is(err, errInterrupted) && s.State.GetReplacedOrigin() == 0, fmt.Sprint("an interruption without effect, but: ", err))
	s.requireRestore(saved)
	s.require(s.State.GetReplacedOrigin() == 0, "a repeat without --replace to replace no cluster")

	err = runCommand(sourceOrigin, "")
	s.require(err == nil, fmt.Sprint("a repeat to add --replace, but: ", err))
	s.requireRestore(saved)
	s.RunFor(settleTime)
	s.losePowerEverywhere()
	s.startAll()
	expected := clusterstate.NewReplacedCluster(sourceOrigin, saved.source.Topology)
	s.require(len(expected.PeerAddresses) >= 3, "an address on each of the saved machines")
	for _, n := range s.Nodes {
		actual := n.StateMachine().ClusterState().Restore.Replaced
		s.require(reflect.DeepEqual(actual, expected), fmt.Sprintf("%s to replace %v, but it replaces %v", n.Name, expected, actual))
	}
}

// The saved cluster has no sites. Each restored cell must be durable in two sites once the command has ended.
func TestRestoreIntoSitesSurvivesTheLossOfAnySite(t *testing.T) {
	saved := saveLine(t, 1, 3)
	for _, site := range []string{"uv", "wx", "yz"} {
		file := saved.makeTargetFile()
		file.Nodes = makeSiteFile("uv wx yz").Nodes
		for index := range file.Tiles {
			file.Tiles[index].Node = file.Nodes[index%len(file.Nodes)].Name
		}
		s := newScenario(t, file, 2, nil)
		s.checker.ExpectRestore(saved.source, saved.checker)
		s.startAll()
		s.requireRestore(saved)
		for _, name := range site {
			s.GetNode(string(name)).Machine.Wipe()
		}
		s.RunFor(2 * time.Second)
		s.requireCells(saved.shown)
		s.commitRequests(makeTileRequest("t/line/peak/conflict"))
		s.requireConvergence()
	}
}

func TestLateClosingOfARefusedClusterEndsByItself(t *testing.T) {
	saved := saveLine(t, 1, 0)
	s := startTarget(t, 2, nil, saved)
	interrupted := s.NewRestorer()
	step := controller.RestoreStep{
		Next:         clusterstate.Restore{Phase: clusterstate.RestoreClosing, Attempt: interrupted.Options.Attempt},
		BaseRevision: s.State.Document.Revision,
	}
	s.commitRequests(makeTileRequest("t/t/note/first"))
	err := s.restoreWithHook(saved, nil)
	s.require(errors.Is(err, restorer.ErrHasWrites), fmt.Sprint("a refusal, but: ", err))
	s.require(s.RunUntil(stepTimeout, func() bool { return s.GetController() != nil }), "a controller")
	s.GetController().Submit(func(machine *node.Node) {
		machine.Control(&node.ControlRequest{Command: controller.Command{Restore: &step}, Done: func(controller.Progress, error) {}})
	})
	s.require(s.RunUntil(stepTimeout, func() bool { return s.State.IsRestoring() }), "the late step to close the tiles")
	s.require(s.RunUntil(stepTimeout, func() bool { return !s.State.IsRestoring() }), "the controller to open them again")
	s.requireConvergence()
	s.commitRequests(makeTileRequest("q/line/note/later"))
}

func TestRestoreIsRefusedIfTheControllerFindsTheWriteFirst(t *testing.T) {
	saved := saveLine(t, 1, 0)
	s := startTarget(t, 2, nil, saved)
	err := s.restoreWithHook(saved, func(_ int, description string) error {
		if description == fmt.Sprint("step ", clusterstate.RestoreClosing) {
			s.commitRequests(makeTileRequest("t/t/note/racing"))
		} else if s.State.IsRestoring() {
			s.RunFor(stepTimeout)
		}
		return nil
	})
	s.require(errors.Is(err, restorer.ErrHasWrites) && !strings.Contains(err.Error(), "serve nothing"), fmt.Sprint("a refusal, but: ", err))
	s.requireConvergence()
}
