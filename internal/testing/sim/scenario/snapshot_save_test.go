package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// saveScenario has the tiles p, q and r on the nodes a, b and c. They share the strip "line", and each has a private one of its name.
type saveScenario struct {
	*scenario
	saver *sim.Saver
}

func makeSaveFile(generation uint64) *topology.File {
	return addOverlaps(makeGroupFile(generation, "abcd", "p@a", "q@b", "r@c"), "line", "p-q", "q-r")
}

func startSaveScenario(t *testing.T) *saveScenario {
	s := newScenario(t, makeSaveFile(1), 1, func(config *node.Config) {
		config.MinRewriteBytes, config.PurgeDelay = 1, 100*time.Millisecond
	})
	s.startAll()
	return &saveScenario{scenario: s}
}

func (s *saveScenario) beginSave(pageBytes uint64) {
	s.saver = s.checker.StartSave(pageBytes, time.Minute, nil)
}

// selectCalls selects the calls for the tiles in first that would end their prefixes, and the further calls for those in later.
func selectCalls(first, later string) func(node.LogRequest) bool {
	return func(request node.LogRequest) bool {
		if request.Cursor == (replication.Cursor{}) {
			return strings.Contains(first, request.Tile)
		}
		return strings.Contains(later, request.Tile)
	}
}

// holdCalls replaces the held requests, and lets the others proceed.
func (s *saveScenario) holdCalls(first, later string) {
	s.saver.HoldRequest = selectCalls(first, later)
	s.RunFor(200 * time.Millisecond)
}

// finishSave releases all calls, and has the checker judge the snapshot.
func (s *saveScenario) finishSave() {
	s.t.Helper()
	s.saver.HoldRequest, s.saver.HoldReply, s.saver.PickServer = nil, nil, nil
	s.awaitOperation(&s.saver.Operation)
	s.requireConvergence()
	s.require(s.checker.SnapshotCount == 1, "the snapshot to be checked")
}

// writeBothStrips commits one request to the line and to the private strip of tile.
func (s *saveScenario) writeBothStrips(tile string) {
	request := makeTileRequest(tile + "/line/note/" + tile)
	request.Writes = append(request.Writes, makeTileRequest(tile+"/"+tile+"/note/private").Writes...)
	request.Producer, request.Sequence = "producer", uint64(s.Now())
	s.commitRequests(request)
}

func (s *saveScenario) deleteKey(path string) {
	deletion := makeTileRequest(path)
	deletion.Writes[0].IsDelete = true
	s.commitRequests(deletion)
}

// rewriteLog overwrites a key until the tile has rewritten its log several times.
func (s *saveScenario) rewriteLog(tile string) {
	for range 20 {
		request := makeTileRequest(tile + "/" + tile + "/note/filler")
		request.Writes[0].TextSize = 1000
		s.commitRequests(request)
	}
}

// K179: p was copied before its request, and its neighbour after it.
func TestSnapshotHoldsTheRestOfARequestThatANeighbourShows(t *testing.T) {
	s := startSaveScenario(t)
	s.beginSave(1 << 20)
	s.holdCalls("q", "")
	s.writeBothStrips("p")
	s.finishSave()
}

func TestSnapshotTailIsRequestedAfterTheLastPrefix(t *testing.T) {
	s := startSaveScenario(t)
	s.writeBothStrips("p")
	s.beginSave(100)
	s.saver.HoldReply = selectCalls("", "p")
	s.holdCalls("q", "")
	s.writeBothStrips("p")
	s.holdCalls("", "")
	s.finishSave()
}

func TestSnapshotOmitsWhatATailHasLearned(t *testing.T) {
	s := startSaveScenario(t)
	s.beginSave(1 << 20)
	s.holdCalls("", "q")
	s.writeBothStrips("p")
	s.finishSave()
}

func TestSnapshotRevivesNoValueWhoseDeleteIsPurged(t *testing.T) {
	s := startSaveScenario(t)
	s.commitRequests(makeTileRequest("p/line/note/key"))
	s.beginSave(1 << 20)
	s.holdCalls("q", "")
	s.deleteKey("q/line/note/key")
	s.require(s.PollUntil(stepTimeout, 100*time.Millisecond, func() bool { return s.checker.FindUnpurged() == "" }), "the purge")
	s.rewriteLog("q")
	s.finishSave()
}

func TestSnapshotIgnoresTheWatermarkOfATail(t *testing.T) {
	s := startSaveScenario(t)
	s.beginSave(1 << 20)
	s.holdCalls("p", "")
	s.writeBothStrips("p")
	s.holdCalls("", "q")
	s.deleteKey("r/line/note/other")
	s.require(s.PollUntil(stepTimeout, 100*time.Millisecond, func() bool { return s.checker.FindUnpurged() == "" }), "the purge")
	s.finishSave()
}

func TestSnapshotRevivesNothingBehindAWriteInATail(t *testing.T) {
	s := startSaveScenario(t)
	s.commitRequests(makeTileRequest("q/line/note/key"))
	s.beginSave(1 << 20)
	s.holdCalls("", "p")
	s.commitRequests(makeTileRequest("r/line/note/key"))
	s.commitRequests(makeTileRequest("p/line/note/key"))
	s.finishSave()
}

func TestSnapshotTakesNothingFromADeposedOwner(t *testing.T) {
	s := startSaveScenario(t)
	deposed := s.GetOwner("p")
	s.isolate(deposed)
	s.waitUntil("a failover", func() bool { return s.GetOwner("p") != deposed })
	s.commitRequests(makeTileRequest("p/p/note/private"))
	s.require(isOwner(deposed, "p"), "the deposed owner to believe that it serves")
	s.beginSave(1 << 20)
	s.saver.PickServer = func(request node.LogRequest) *sim.Node { return map[string]*sim.Node{"p": deposed}[request.Tile] }
	s.RunFor(settleTime)
	s.finishSave()
}

func TestSnapshotContinuesACopyAtTheNextOwner(t *testing.T) {
	// The hold ends with its owner, so this log is not rewritten.
	s := &saveScenario{scenario: newScenario(t, makeSaveFile(1), 1, nil)}
	s.startAll()
	s.writeBothStrips("p")
	s.beginSave(20)
	s.holdCalls("q", "p")
	for range 2 {
		owner := s.GetOwner("p")
		owner.Crash()
		s.waitUntil("a failover", func() bool { return s.GetOwner("p") != owner })
		s.commitRequests(makeTileRequest("p/p/note/" + owner.Name))
		s.startAll()
	}
	s.finishSave()
	s.require(s.saver.RecopyCount+s.saver.RestartCount == 0, "the copy to continue from its cursor")
}

func TestSnapshotDelaysTheTrimOfALogOnlyForAWhile(t *testing.T) {
	s := startSaveScenario(t)
	getLogBytes := func() uint64 { return s.GetOwner("p").StateMachine().Summarize().LogBytes }
	s.beginSave(1 << 20)
	s.holdCalls("q", "")
	s.rewriteLog("p")
	// The saver renews its hold while it waits for q.
	s.RunFor(2 * replication.TrimHoldDuration)
	s.rewriteLog("p")
	s.finishSave()
	s.require(s.saver.RecopyCount == 0, "the copy to continue from its cursor")
	s.rewriteLog("p")
	heldBytes := getLogBytes()
	s.RunFor(replication.TrimHoldDuration)
	s.require(getLogBytes() < heldBytes/2, fmt.Sprintf("the idle log to shrink from %d bytes, but it has %d", heldBytes, getLogBytes()))
}

func TestSnapshotTakesNewTailsAfterANewPrefix(t *testing.T) {
	s := startSaveScenario(t)
	s.beginSave(1 << 20)
	s.holdCalls("", "q")
	s.writeBothStrips("p")
	s.RunFor(replication.TrimHoldDuration)
	s.rewriteLog("q")
	s.finishSave()
	s.require(s.saver.RecopyCount > 0, "a tile to be copied again")
}

func TestSnapshotBeginsAgainWithANewGeneration(t *testing.T) {
	s := startSaveScenario(t)
	s.beginSave(1 << 20)
	s.holdCalls("q", "")
	next := makeSaveFile(2)
	next.Tiles = append(next.Tiles, topology.TileSpec{Name: "s", Node: "d", PrivateStrips: []string{"s"}})
	s.awaitOperation(s.beginApply(addOverlaps(next, "line", "r-s")))
	s.RunFor(settleTime)
	s.commitRequests(makeTileRequest("p/line/note/key"))
	s.commitRequests(makeTileRequest("s/line/note/key"))
	s.finishSave()
	source, err := sim.OpenSnapshot(s.saver.File)
	s.require(err == nil && source.Topology.File.Generation == 2, "a snapshot of generation 2")
}

func TestSnapshotWaitsForADeparture(t *testing.T) {
	s := startSaveScenario(t)
	s.writeBothStrips("r")
	held := intercept[wire.Exchange](s.scenario, s.GetOwner("r"), nil)
	next := makeSaveFile(2)
	next.Overlaps = next.Overlaps[:1]
	apply := s.beginApply(next)
	s.waitUntil("the departure", func() bool { return s.State.DepartureRevision != 0 })
	expiring := s.checker.StartSave(1<<20, time.Second, nil)
	s.beginSave(1 << 20)
	s.waitUntil("the save with a short timeout to end", func() bool { return expiring.IsDone })
	s.require(strings.Contains(fmt.Sprint(expiring.Err), "'sheaf topology apply'"), fmt.Sprint("a failure that names it, not: ",
		expiring.Err))
	s.remove(held)
	s.awaitOperation(apply)
	s.finishSave()
}

func TestSnapshotFailureNamesEachTileWithoutAnOwner(t *testing.T) {
	s := newScenario(t, makeGroupFile(1, "abc xyz", "p@a", "q@b", "r@x"), 1, nil)
	s.startAll()
	for _, n := range slices.DeleteFunc(s.ListReplicas("p"), func(n *sim.Node) bool { return n.Name == "a" }) {
		n.Crash()
	}
	saver := s.checker.StartSave(1<<20, 5*time.Second, nil)
	s.waitUntil("the save to end", func() bool { return saver.IsDone })
	s.require(strings.Contains(fmt.Sprint(saver.Err), `no owner serves "p", "q";`), fmt.Sprint("a failure that names them, not: ",
		saver.Err))
}

// The cursor's offset exists in the restored log too, in the middle of another record.
func TestSnapshotBeginsAgainIfALogIsOfAnotherHistory(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "p@a", "q@b"), 1)
	images := s.takeImages()
	s.writeValue("p/p/note/key", cell.NewText("discarded"))
	saver := s.StartSave(1<<20, time.Minute)
	saver.HoldRequest = selectCalls("q", "")
	s.RunFor(time.Second)
	s.restoreImages(images)
	s.startAndSettle("abc")
	s.writeValue("p/p/note/key", cell.NewText(strings.Repeat("kept", 100)))
	saver.HoldRequest = nil
	s.awaitOperation(&saver.Operation)
	s.require(saver.RestartCount == 1, "the copy to begin again")
}

// Each call to a paused node takes its whole timeout, so one pass over its tiles would take 37 s.
func TestSnapshotFailsInTimeBehindManySilentTiles(t *testing.T) {
	var tiles []string
	for index := range 100 {
		tiles = append(tiles, fmt.Sprintf("t%d@a", index))
	}
	s := newScenario(t, makeGroupFile(1, "abc xyz", tiles...), 1, nil)
	s.startAll()
	for _, n := range s.ListReplicas("t0") {
		n.Pause()
	}
	saver := s.checker.StartSave(1<<20, 5*time.Second, nil)
	s.require(s.RunUntil(10*time.Second, func() bool { return saver.IsDone }), "the save to end within 10 s")
	s.require(strings.Contains(fmt.Sprint(saver.Err), "were not tried"), fmt.Sprint("a failure that counts the other tiles, not: ",
		saver.Err))
}
