package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// streamedTile is the tile "a", whose replicas are a, b and c, with a consumer that has its cursors. The checker fails a test
// in which the consumer gets a gap that it does not permit.
type streamedTile struct {
	*scenario
	a, b, c  *sim.Node
	consumer *promise.Consumer
}

// startStreamedTile adds nodes without tiles. configure may be nil.
func startStreamedTile(t *testing.T, configure func(*node.Config), spares ...string) streamedTile {
	t.Helper()
	nodes := []topology.NodeSpec{makeNode("a", "m-a", "b", "c"), makeNode("b", "m-b", "a", "c"), makeNode("c", "m-c", "a", "b")}
	for _, name := range spares {
		nodes = append(nodes, makeNode(name, "m-"+name, "a", "b"))
	}
	file := makeFile(nodes)
	file.Tiles = file.Tiles[:1]
	s := streamedTile{scenario: newScenario(t, file, 1, func(config *node.Config) {
		config.MinRewriteBytes, config.MinCheckpointBytes, config.PurgeDelay, config.RepairDelay = 20_000, 100_000, time.Second, time.Hour
		if configure != nil {
			configure(config)
		}
	})}
	s.a, s.b, s.c, s.consumer = s.Nodes[0], s.Nodes[1], s.Nodes[2], s.checker.NewConsumer()
	s.startAll()
	s.requireStream(s.consumer)
	return s
}

// overwriteKeys makes the tile rewrite and trim its log several times.
func (s streamedTile) overwriteKeys() {
	s.t.Helper()
	for index := range 100 {
		write := &promise.Write{Key: promise.Key{Strip: "a", Field: "note", Name: fmt.Sprint(index % 3)}, TextSize: 1000, IsDelete: index%10 == 9}
		s.requireOutcome(s.checker.SubmitWrite(&promise.Request{Tile: "a", Writes: []*promise.Write{write}}, nil), promise.OutcomeAcknowledged)
	}
	s.RunFor(time.Second)
}

func (s *scenario) catchesUp(consumer *promise.Consumer, timeout time.Duration) bool {
	consumer.Disconnect()
	return s.PollUntil(timeout, 20*time.Millisecond, func() bool { return consumer.Poll() == "" })
}

func (s *scenario) requireStream(consumer *promise.Consumer) {
	s.t.Helper()
	s.require(s.catchesUp(consumer, stepTimeout), "the stream to catch up")
	consumer.CheckComplete()
}

func getRetainedBytes(n *sim.Node) uint64 { return n.StateMachine().Summarize().Retained.RetainedBytes }

func (s streamedTile) moveTile(to *sim.Node) *sim.Operation {
	return s.Control(controller.Command{MoveTile: s.GetTileID("a"), ToNode: to.ID})
}

func TestStreamResumesAfterTenMinutesOfFailoversPowerCutsAndWrongClocks(t *testing.T) {
	s := startStreamedTile(t, nil)
	s.commit(s.a, promise.Key{Strip: "a", Field: "note", Name: "received"})
	s.requireStream(s.consumer)
	s.overwriteKeys()
	s.a.Crash()
	s.electFor("a", s.b)
	s.b.Machine.SetWallClock(24*time.Hour, false)
	s.c.Machine.SetClockRate(1 + sim.MaxSlew)
	s.overwriteKeys()
	s.startAll()
	// More epochs than a header has ancestors.
	for range 15 {
		for _, machine := range s.Machines {
			machine.LosePower()
		}
		s.startAll()
	}
	s.overwriteKeys()
	s.RunFor(10 * time.Minute)
	s.requireStream(s.consumer)
	s.require(s.checker.ChangeCount == 301, fmt.Sprintf("301 changes, but there are %d", s.checker.ChangeCount))
}

func TestRetainedLogSurvivesTheLossOfEachDiskInTurn(t *testing.T) {
	s := startStreamedTile(t, nil)
	s.overwriteKeys()
	for _, n := range s.Nodes {
		fetches := intercept[wire.RetainedFetch](s.scenario, n, nil)
		n.Machine.Wipe()
		n.Start()
		s.RunFor(settleTime)
		s.require(!s.isRedundant(n), "no redundancy while "+n.Name+" lacks the retained log")
		s.remove(fetches)
		s.startAll()
	}
	s.requireStream(s.consumer)
}

func TestReturningReplicaCopiesOnlyWhatItHasMissed(t *testing.T) {
	s := startStreamedTile(t, nil)
	for range 4 {
		s.overwriteKeys()
	}
	s.c.Crash()
	s.overwriteKeys()
	fetches := observe[wire.RetainedFetch](s.scenario, s.c, nil)
	s.startAll()
	s.require(fetches.hasMatched(), "c to fetch what was trimmed meanwhile")
	for _, packet := range fetches.packets {
		s.require(packet.DecodeMessage().(*wire.RetainedFetch).Offset > 300_000, "c to keep its earlier segments")
	}
	s.a.Crash()
	s.electFor("a", s.c)
	intercept[wire.RetainedFetch](s.scenario, nil, nil)
	s.requireStream(s.consumer)
}

func TestReplicaOfAnUncommittedEpochKeepsItsRetainedLog(t *testing.T) {
	s := startStreamedTile(t, nil)
	s.overwriteKeys()
	retainedBytes := getRetainedBytes(s.a)
	// a stores an epoch for the restarted c, of which no other replica hears.
	appends := intercept(s.scenario, s.a, nil, func(m *wire.Append) bool { return !m.IsCommitted })
	s.c.Crash()
	s.c.Start()
	s.waitUntil("an epoch of a", appends.hasMatched)
	s.a.Crash()
	s.remove(appends)
	for _, n := range []*sim.Node{s.b, s.c} {
		n.Submit(func(machine *node.Node) { machine.DeclareLost(s.a.Machine.Name) })
	}
	s.electFor("a", s.b)
	s.overwriteKeys()
	intercept[wire.RetainedFetch](s.scenario, s.a, nil)
	s.a.Start()
	s.RunFor(2 * settleTime)
	s.require(s.a.StateMachine().Summarize().LogBytes > 0 && getRetainedBytes(s.a) > retainedBytes*9/10, "a to keep its segments")
}

func TestReplicaOfAnEpochBeforeTheRootBranchKeepsItsRetainedLog(t *testing.T) {
	s := startStreamedTile(t, nil)
	s.overwriteKeys()
	retainedBytes := getRetainedBytes(s.a)
	s.a.Crash()
	s.electFor("a", s.b)
	s.overwriteKeys()
	s.b.Crash()
	s.c.Crash()
	intercept[wire.RetainedFetch](s.scenario, s.a, nil)
	for _, n := range s.Nodes {
		n.Start()
	}
	s.RunFor(2 * settleTime)
	s.require(s.a.StateMachine().Summarize().LogBytes > 0 && getRetainedBytes(s.a) > retainedBytes*9/10, "a to keep its segments")
}

func TestReplicaCopiesWhatItHasEvictedOnceItHasSpace(t *testing.T) {
	s := startStreamedTile(t, nil)
	s.overwriteKeys()
	retainedBytes := getRetainedBytes(s.a)
	s.a.Submit(func(n *node.Node) { n.NoteLowRetentionSpace(ampleMemoryBytes) })
	s.require(getRetainedBytes(s.a) <= retainedBytes/2, "a lack of disk space to halve the retained log")
	s.RunFor(15 * time.Second)
	s.require(getRetainedBytes(s.a) >= retainedBytes*9/10, "the replica to retain the dropped segments again")
	s.startAll()
	s.requireStream(s.consumer)
}

func TestRetainedLogOutlastsAFullDisk(t *testing.T) {
	s := startStreamedTile(t, nil)
	s.overwriteKeys()
	retainedBytes := getRetainedBytes(s.a)
	s.a.Submit((*node.Node).NoteFullDisk)
	s.RunFor(time.Second)
	s.require(getRetainedBytes(s.a) >= retainedBytes, "one blocked write to drop no segment")
}

// delayRetainedFetches makes the copies of a retained log slow. The replicas answer, so none counts as silent.
func (s streamedTile) delayRetainedFetches() {
	s.Network.Intercept = func(packet *sim.Packet) bool {
		for _, part := range packet.Split() {
			delay := time.Millisecond
			if part.MessageType() == wire.TypeRetainedFetch {
				delay = 1500 * time.Millisecond
			}
			s.Schedule(delay, func() { s.Network.Deliver(part) })
		}
		return true
	}
}

// The owner stays and has every segment, so only the acknowledgements of the new backup can delay the replacement.
func TestRemovedBackupStaysUntilItsReplacementHasTheRetainedLog(t *testing.T) {
	s := startStreamedTile(t, nil, "d")
	s.overwriteKeys()
	retainedBytes := getRetainedBytes(s.a) * 9 / 10
	s.delayRetainedFetches()
	file := makeFile([]topology.NodeSpec{makeNode("a", "m-a", "c", "d"), makeNode("c", "m-c", "a", "d"), makeNode("d", "m-d", "a", "c")})
	file.Generation, file.Tiles = 2, file.Tiles[:1]
	s.beginApply(file)
	s.require(s.RunUntil(5*time.Minute, func() bool { return s.b.IsRemoved }), "b to exit")
	copiedBytes := getRetainedBytes(s.GetNode("d"))
	s.require(copiedBytes >= retainedBytes, fmt.Sprintf("d to retain %d bytes when b exits, but it has %d", retainedBytes, copiedBytes))
}

func TestMovesDoNotOutrunTheCopiesOfTheRetainedLog(t *testing.T) {
	s := startStreamedTile(t, nil, "d", "e", "f")
	s.overwriteKeys()
	retainedBytes := getRetainedBytes(s.a) * 9 / 10
	s.delayRetainedFetches()
	for _, spare := range s.Nodes[3:] {
		move := s.moveTile(spare)
		s.require(s.RunUntil(5*time.Minute, func() bool { return move.IsDone }), "the move to end")
		s.RunFor(settleTime)
		holderCount := 0
		for _, n := range s.Nodes {
			if getRetainedBytes(n) >= retainedBytes {
				holderCount++
			}
		}
		s.require(holderCount >= 3, fmt.Sprintf("3 copies of the retained log, but there are %d", holderCount))
	}
	for _, n := range s.Nodes[:3] {
		drain := s.Control(controller.Command{Drain: n.Machine.Name})
		s.require(s.RunUntil(5*time.Minute, func() bool { return drain.IsDone }), "the drain to end")
	}
	s.Network.Intercept = s.applyRules
	s.startAll()
	s.requireStream(s.consumer)
}

// crashOnlyHolder crashes a while no other replica has copied its retained log.
func (s streamedTile) crashOnlyHolder() {
	s.t.Helper()
	s.overwriteKeys()
	fetches := intercept[wire.RetainedFetch](s.scenario, nil, nil)
	for _, n := range []*sim.Node{s.b, s.c} {
		n.Machine.Wipe()
		n.Start()
		s.RunFor(2 * settleTime)
	}
	s.a.Crash()
	s.remove(fetches)
}

func TestStreamWaitsForTheOnlyReplicaThatRetainsItsCursor(t *testing.T) {
	s := startStreamedTile(t, nil)
	s.crashOnlyHolder()
	s.electFor("a", s.b)
	s.require(!s.catchesUp(s.consumer, stepTimeout), "the stream to wait")
	strict, tolerant := s.checker.NewConsumer(), s.checker.NewConsumer()
	tolerant.MayBeTrimmed = true
	s.require(!s.catchesUp(tolerant, stepTimeout), "a stream with allowGaps and without a cursor to wait")
	s.require(!s.catchesUp(strict, stepTimeout), "a stream without allowGaps and without a cursor to wait")
	s.a.Start()
	s.requireStream(s.consumer)
	for _, waiting := range []*promise.Consumer{strict, tolerant} {
		s.requireStream(waiting)
		s.require(waiting.CountGaps() == 0, "the waiting stream to begin with the first change")
	}
}

// replaceOnlyHolder lets a repair replace a after crashOnlyHolder.
func replaceOnlyHolder(t *testing.T, retention time.Duration) streamedTile {
	t.Helper()
	s := startStreamedTile(t, func(config *node.Config) { config.RepairDelay, config.ChangeRetention = 3*settleTime, retention }, "d", "e", "f")
	s.crashOnlyHolder()
	s.waitUntil("a to be replaced", func() bool { return !slices.Contains(s.ListReplicas("a"), s.a) })
	s.RunFor(settleTime)
	return s
}

func (s streamedTile) isReleased() bool { return s.State.Find(s.GetTileID("a")).RemovalRevision == 0 }

func TestReplacedReplicaHandsOverTheOnlyCopyOfTheRetainedLog(t *testing.T) {
	s := replaceOnlyHolder(t, time.Hour)
	s.overwriteKeys()
	s.require(!s.catchesUp(s.consumer, stepTimeout), "the stream to wait")
	// Without a report from a, the controller does not move the tile back.
	intercept[wire.Report](s.scenario, s.a, nil)
	s.a.Start()
	s.requireStream(s.consumer)
	s.require(!slices.Contains(s.ListReplicas("a"), s.a), "a to be a former replica still")
	s.waitUntil("a to drop its retained log", func() bool { return s.isReleased() && getRetainedBytes(s.a) == 0 })
}

func TestReplacedReplicaThatNeverReturnsIsReleased(t *testing.T) {
	const retention = 2 * time.Minute
	for name, giveUp := range map[string]func(streamedTile){
		"declaration": func(s streamedTile) { s.awaitOperation(s.DeclareLost(s.a.Machine.Name)) },
		"wipe": func(s streamedTile) {
			s.a.Machine.Wipe()
			s.a.Start()
		},
		"retention": func(s streamedTile) {
			reader := s.checker.NewConsumer()
			s.PollUntil(retention, time.Second, func() bool { return reader.Poll() == "" && s.isReleased() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := replaceOnlyHolder(t, retention)
			s.require(!s.isReleased(), "the release to wait for a")
			giveUp(s)
			s.waitUntil("a to be released", s.isReleased)
			s.consumer.MayBeTrimmed = true
			s.requireStream(s.consumer)
		})
	}
}

func TestRetentionEndsWithoutAReader(t *testing.T) {
	const retention = 30 * time.Second
	s := startStreamedTile(t, func(config *node.Config) { config.ChangeRetention = retention })
	s.overwriteKeys()
	s.RunFor(retention - 5*time.Second)
	s.requireStream(s.consumer)
	s.overwriteKeys()
	s.RunFor(retention + time.Second)
	appends := observe(s.scenario, nil, nil, func(m *wire.Append) bool { return m.RetainsTrimmed })
	s.overwriteKeys()
	for _, n := range s.Nodes {
		s.require(getRetainedBytes(n) == 0 && !appends.hasMatched(), n.Name+" to retain nothing")
	}
	s.consumer.MayBeTrimmed = true
	s.requireStream(s.consumer)
	s.require(s.consumer.TrimmedCount == 1, "a reported gap")
	// The new lease protects the new cursor.
	s.consumer.MayBeTrimmed = false
	s.overwriteKeys()
	s.requireStream(s.consumer)
}

func TestReaderDoesNotKeepOldSegments(t *testing.T) {
	const retention = 5 * time.Second
	s := startStreamedTile(t, func(config *node.Config) { config.ChangeRetention = retention })
	s.overwriteKeys()
	s.require(getRetainedBytes(s.b) > 0, "a retained log")
	s.PollUntil(retention+time.Second, 100*time.Millisecond, func() bool { return s.consumer.Poll() == "never" })
	s.require(getRetainedBytes(s.a)+getRetainedBytes(s.b)+getRetainedBytes(s.c) == 0, "every segment to have expired")
	s.requireStream(s.consumer)
}

func TestRetainedLogYieldsToMemoryAndDisk(t *testing.T) {
	const freeBytes = 400_000
	s := startStreamedTile(t, func(config *node.Config) { config.ChangeRetentionBytes = 1 << 30 })
	s.a.SetFreeMemory(freeBytes)
	for range 8 {
		s.overwriteKeys()
		summary := s.a.StateMachine().Summarize()
		s.require(int64(summary.Retained.RetainedBytes) <= summary.MemoryFreeBytes, "the retained log to take only free memory")
	}
	s.require(isOwner(s.a, "a") && getRetainedBytes(s.a) > 0, "a to keep the tile and its latest segments")
	s.require(s.a.StateMachine().Summarize().Retained.EvictedBytes > freeBytes, "the evictions to be counted")
	retainedBytes := getRetainedBytes(s.b)
	s.b.Submit(func(n *node.Node) { n.NoteLowRetentionSpace(ampleMemoryBytes) })
	s.overwriteKeys()
	s.require(getRetainedBytes(s.b) <= retainedBytes/2, "a lack of disk space to halve the retained log")
	s.c.Submit(func(n *node.Node) { n.NoteLowRetentionSpace(ampleMemoryBytes) })
	s.consumer.MayBeTrimmed = true
	s.requireStream(s.consumer)
	s.require(s.consumer.TrimmedCount == 1, "a reported gap")
}

func TestStreamReadsFromABackupWhatTheOwnerHasEvicted(t *testing.T) {
	const freeBytes = 400_000
	for _, isFirstBackupDown := range []bool{false, true} {
		s := startStreamedTile(t, func(config *node.Config) { config.ChangeRetentionBytes = 1 << 30 })
		s.a.SetFreeMemory(freeBytes)
		for range 8 {
			s.overwriteKeys()
		}
		s.require(isOwner(s.a, "a") && s.a.StateMachine().Summarize().Retained.EvictedBytes > freeBytes, "the owner to evict segments")
		if isFirstBackupDown {
			s.b.Crash()
		}
		s.requireStream(s.consumer)
		s.require(getRetainedBytes(s.a) <= freeBytes, "the owner to stay within its limit")
	}
}

func TestDeposedOwnerNeitherJudgesACursorNorKeepsAReader(t *testing.T) {
	s := startStreamedTile(t, nil)
	s.isolate(s.a)
	s.electFor("a", s.b)
	s.overwriteKeys()
	s.require(isOwner(s.a, "a"), "a to believe that it owns the tile")
	s.PollUntil(settleTime, 20*time.Millisecond, func() bool { return s.consumer.Poll() == "never" })
	s.consumer.CheckComplete()
	s.consumer.PickServer = func(string) *sim.Node { return s.a }
	s.require(!s.catchesUp(s.consumer, settleTime), "the deposed owner to serve nothing")
}

func TestNewOwnerRetainsTheLogWithoutAReader(t *testing.T) {
	s := startStreamedTile(t, nil)
	appends := observe[wire.Append](s.scenario, s.a, s.c)
	s.overwriteKeys()
	// c misses a trim, and performs it at an append of the next owner before that serves.
	start := appends.packets[len(appends.packets)-1].DecodeMessage().(*wire.Append).Start
	trims := intercept(s.scenario, s.a, s.c, func(m *wire.Append) bool { return m.Start > start })
	for !trims.hasMatched() {
		s.commit(s.a, promise.Key{Strip: "a", Field: "note", Name: "0"})
	}
	s.RunFor(20 * time.Millisecond)
	retainedBytes := getRetainedBytes(s.c)
	s.a.Crash()
	intercept[wire.RetainedFetch](s.scenario, nil, nil)
	ended := observe(s.scenario, s.b, nil, func(m *wire.Append) bool { return !m.RetainsTrimmed })
	s.electFor("a", s.b)
	s.overwriteKeys()
	s.require(!ended.hasMatched() && getRetainedBytes(s.c) > retainedBytes+100_000, "c to go on retaining")
	s.requireStream(s.consumer)
}

func TestWriterReportsAnExpiryThatItLearnsFromANeighbour(t *testing.T) {
	s, a, _, _ := startFieldLine(t, sensorField, nil)
	consumer := s.checker.NewConsumer()
	a.Machine.SetClockRate(1 - sim.MaxSlew)
	write := s.commit(a, sensorKey)
	s.requireExpiredBy(s.getExpiryDeadline(), write, a)
	s.RunFor(sensorTTL)
	s.requireStream(consumer)
	s.require(s.checker.StreamedExpiryCount == 1 && s.checker.ChangeCount == 2, "the write and one expiry")
}

func TestNewOwnerReportsTheExpiriesThatItsPredecessorHasNot(t *testing.T) {
	s, a, _, _ := startFieldLine(t, sensorField, nil)
	consumer := s.checker.NewConsumer()
	reported := s.commit(a, promise.Key{Strip: "a", Field: "sensor", Name: "earlier"})
	s.requireExpiredBy(s.getExpiryDeadline(), reported, a)
	write := s.commit(a, privateSensorKey)
	s.RunFor(sensorTTL)
	s.waitUntil("the expiry", func() bool { return s.isExpiredAt(a, write) })
	a.Crash()
	s.electFor("a", s.GetNode("d"))
	s.RunFor(time.Second)
	s.requireStream(consumer)
	s.require(consumer.FindMissingExpiry() == "" && s.checker.StreamedExpiryCount == 2, "each expiry once")
}

// readToEnd returns the cursor after the changes of the tile "first", or the error that refuses start.
func (s uncheckedScenario) readToEnd(start changes.Cursor) (cursor changes.Cursor, err error) {
	reader, decoder := changes.Reader{Start: changes.Start{Cursor: start}}, changes.Decoder{Start: changes.Start{Cursor: start}}
	owner := s.GetOwner("first")
	s.require(s.PollUntil(stepTimeout, 20*time.Millisecond, func() bool {
		owner.Submit(func(machine *node.Node) {
			var page changes.Page
			page, err = machine.ReadChanges(owner.Local.GetRouteByName("first"), &reader, 1<<20)
			if len(page.Data) > 0 {
				err = decoder.Decode(&page, func(*changes.Change) {})
			}
		})
		return err != nil || decoder.IsCaughtUp()
	}), "the stream to catch up or fail")
	cursor, _ = decoder.GetCursor()
	return cursor, err
}

func TestRestoreOfDirectoriesRefusesOnlyTheCursorsAfterItsCopies(t *testing.T) {
	s := startAtVersion(t, makeGroupFile(1, "abc", "first@a"), 1, 0)
	s.writeValue(restoredPath, cell.NewText("kept"))
	kept, err := s.readToEnd(changes.Cursor{})
	s.require(err == nil, "a cursor")
	s.RunFor(time.Second)
	images := s.takeImages()
	s.writeValue(restoredPath, cell.NewText("discarded"))
	discarded, err := s.readToEnd(kept)
	s.require(err == nil && discarded.Offset > kept.Offset, "a later cursor")
	s.restoreImages(images)
	s.startAndSettle("abc")
	// The log first ends before the cursor, and then has other records at its offsets.
	for range 4 {
		_, err = s.readToEnd(discarded)
		s.require(errors.Is(err, changes.ErrOtherHistory), fmt.Sprint("the cursor of the discarded write to be refused, but the error is ", err))
		_, err = s.readToEnd(kept)
		s.require(err == nil, fmt.Sprint("the earlier cursor to be valid, but the error is ", err))
		s.writeValue(restoredPath, cell.NewText("rewritten"))
	}
}

func TestLackOfDiskSpaceFreesTheRetainedLogAtOnce(t *testing.T) {
	s := startStreamedTile(t, func(config *node.Config) { config.MinCheckpointBytes = 1 << 30 })
	for range 4 {
		s.overwriteKeys()
	}
	listCheckpoints := func() []string {
		names, _ := s.a.Disk.List()
		return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "checkpoint") })
	}
	previous := listCheckpoints()
	s.a.Submit(func(n *node.Node) { n.NoteLowRetentionSpace(0) })
	s.RunFor(settleTime)
	s.require(getRetainedBytes(s.a) == 0 && !slices.Equal(listCheckpoints(), previous), "a checkpoint without the retained log")
}
