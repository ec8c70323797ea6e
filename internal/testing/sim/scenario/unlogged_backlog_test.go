package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// makeBorderBatch returns a request of f with keyCount texts of 1,000 bytes.
func makeBorderBatch(keyCount int) *promise.Request {
	batch := &promise.Request{Tile: "f"}
	for index := range keyCount {
		batch.Writes = append(batch.Writes, &promise.Write{Key: promise.Key{Strip: "border", Field: "note", Name: strconv.Itoa(index)}, TextSize: 1000})
	}
	return batch
}

// showUnloggedBatch makes c show 1 MB of cells of f, the last of which is not in its log, and returns that write.
func (s line) showUnloggedBatch() *promise.Write {
	s.t.Helper()
	s.awaitWrite(s.c, s.commit(s.f, borderKey))
	s.RunFor(10 * time.Millisecond)
	s.requireOutcome(s.checker.SubmitWrite(makeBorderBatch(1000), nil), promise.OutcomeAcknowledged)
	shown := s.commit(s.f, borderKey)
	s.requireAgreed(s.beginRead(s.c, time.Second), shown)
	return shown
}

// The cut overlap stands for a neighbour that is still reloading, so only the seal lets c accept writes.
func TestReloadSealsAStripAfterABulkWrite(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	shown := s.showUnloggedBatch()
	cut := intercept[wire.Exchange](s.scenario, nil, nil)

	file, ownerEpoch := makeLineFile("m-f"), s.c.GetOwnerEpoch("c")
	file.Generation++
	file.Overlaps[0].Strips[1].Maps = map[string][]topology.MapSpec{"peak": {{}, {Offset: 1}}}
	s.awaitOperation(s.beginApply(file))
	s.waitUntil("c to reload its tile", func() bool { return isOwner(s.c, "c") && s.c.GetOwnerEpoch("c") > ownerEpoch })
	s.requireSupersedes(shown)
	s.remove(cut)
	s.requireConvergence()
}

func TestBusyStripDoesNotKeepAnotherStripOpen(t *testing.T) {
	file, idleKey := makeLineFile("m-f"), promise.Key{Strip: "idle", Field: "note", Name: "k"}
	file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: "c-third", Tiles: []string{"c", "third"}, Strips: []topology.StripSpec{{Name: "idle"}}})
	s := startLineFile(t, file, noLogRewrites)
	s.awaitWrite(s.c, s.commit(s.third, idleKey))
	s.RunFor(10 * time.Millisecond)
	shown := s.commit(s.third, idleKey)
	s.awaitWrite(s.c, shown)
	s.requireLive(s.c, idleKey, shown)

	// c logs the cells of f more slowly than they change.
	writeBatches := func() {
		for range 20 {
			s.requireOutcome(s.checker.SubmitWrite(makeBorderBatch(400), nil), promise.OutcomeAcknowledged)
			s.RunFor(70 * time.Millisecond)
		}
	}
	writeBatches()
	cut := intercept[wire.Exchange](s.scenario, s.third, nil)
	s.checker.ReadTile(promise.TileQuery{Tile: "c", Keys: []promise.Key{idleKey}, Timeout: settleTime}, nil)
	writeBatches()
	s.c.Crash()
	s.electFor("c", s.b1)
	s.require(slices.Contains(s.commit(s.c, idleKey).Supersedes, shown.Version), "the write to supersede what its tile had returned")
	s.remove(cut)
	s.requireConvergence()
}

func (s line) beginMoveOfC() {
	s.Control(controller.Command{MoveTile: s.GetTileID("c"), ToNode: s.b1.ID})
}

// The cut overlap stands for a transfer of the cells that outlasts maxDeferDuration.
func TestHandoverSealsAStripAfterABulkWrite(t *testing.T) {
	for _, hasColdBackups := range []bool{false, true} {
		s := newLine(newScenario(t, makeLineFile("m-f"), 1, func(config *node.Config) { config.HasColdBackups = hasColdBackups }))
		s.startAll()
		shown := s.showUnloggedBatch()
		cut := intercept[wire.Exchange](s.scenario, nil, nil)
		s.beginMoveOfC()
		s.awaitOwner(s.b1, "c")
		s.requireSupersedes(shown)
		s.remove(cut)
		s.requireConvergence()
	}
}

func TestMoveEndsWhileTheNeighbourKeepsWriting(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.showUnloggedBatch()
	s.beginMoveOfC()
	for deadline := s.Now() + 10*time.Second; !isOwner(s.b1, "c"); s.RunFor(100 * time.Millisecond) {
		s.require(s.Now() < deadline, "the move to end while f keeps writing")
		s.requireOutcome(s.checker.SubmitWrite(makeBorderBatch(1000), nil), promise.OutcomeAcknowledged)
	}
	s.requireConvergence()
}

// startDistantBorder returns the tiles west and east with a strip "border", on round trips of 30 ms.
func startDistantBorder(t *testing.T) uncheckedScenario {
	s := startUnchecked(t, addOverlaps(makeGroupFile(1, "abc def", "west@a", "east@d"), "border", "west-east"), 1)
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 15 * time.Millisecond}
	s.RunFor(settleTime)
	return s
}

// Each change of owner would leave the strip open if more were unlogged than its one record takes.
func TestPlannedChangeRefusesNoWriteWhileTheNeighbourOutrunsTheLogging(t *testing.T) {
	recalibrated := addOverlaps(makeGroupFile(2, "abc def", "west@a", "east@d"), "border", "west-east")
	recalibrated.Overlaps[0].Strips[0].Maps = map[string][]topology.MapSpec{"peak": {{}, {Offset: 1}}}
	for name, change := range map[string]func(uncheckedScenario){
		"move":          func(s uncheckedScenario) { s.beginTileMove("west", "b") },
		"shutdown":      func(s uncheckedScenario) { s.GetNode("a").Leave(func() {}) },
		"recalibration": func(s uncheckedScenario) { s.beginApply(recalibrated) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startDistantBorder(t)
			s.startOverwriting(textBatch{"east", "border", 0, 100, 1000}, 5000, 100*time.Millisecond)
			s.RunFor(5 * time.Second)
			ownerEpoch := s.GetNode("a").GetOwnerEpoch("west")
			change(s)
			s.waitUntil("a new owner epoch", func() bool { return s.GetOwner("west").GetOwnerEpoch("west") > ownerEpoch })
			owner := s.GetOwner("west")
			s.Network.Block(s.listNodes("d"), []*sim.Node{owner})
			s.writeValueAt(owner, "west/border/note/k", cell.NewText("written without the neighbour"))
		})
	}
}

func TestBulkWriteDoesNotDelayThePurgeOfItsStrip(t *testing.T) {
	s := startDistantBorder(t)
	for batch := range 160 {
		s.commitTexts(textBatch{"east", "border", 100 * batch, 100, 1000})
	}
	key := resolveKey(s.GetOwner("east"), "east/border/note/deleted")
	s.writeValue("east/border/note/deleted", cell.Deleted)
	s.RunFor(45 * time.Second)
	s.require(s.GetOwner("east").StateMachine().InspectTiles().InspectCell(key).IsEmpty(), "the key to be purged within 45 s")
}

// Gossip sends 500 kB at a time, which the link takes a second to commit on both backups.
// The default budget also floods the link of the sender, which slows the transfer to about 30 s.
func TestBacklogThatCommitsFirstAbortsNoWriteOnASlowLink(t *testing.T) {
	s := startUnchecked(t, addOverlaps(makeGroupFile(1, "abc def", "west@a", "east@d"), "border", "west-east"), 1)
	s.commitTexts(textBatch{"east", "border", 0, 1, 1000})
	s.RunFor(settleTime)
	receiver, sender := s.GetNode("a"), s.GetNode("d")
	s.Network.Intercept = func(packet *sim.Packet) bool {
		return packet.From == sender && packet.To == receiver && packet.MessageType() != wire.TypePong
	}
	const keyCount = 3000
	for key := 0; key < keyCount; key += 100 {
		s.commitTexts(textBatch{"east", "border", key, 100, 1000})
	}
	s.RunFor(100 * time.Millisecond)
	s.Network.Intercept, s.Network.BytesPerSecond, s.Network.MaxQueueDelay = nil, 1_000_000, 200*time.Millisecond
	var longestCommit time.Duration
	for range 400 {
		beganAt := s.Now()
		s.commitTexts(textBatch{"west", "west", 0, 1, 1000})
		longestCommit = max(longestCommit, s.Now()-beganAt)
		s.RunFor(100 * time.Millisecond)
	}
	s.require(longestCommit < 500*time.Millisecond, fmt.Sprint("each write to commit within 500 ms, but one took ", longestCommit))
	result := s.readOverlap("west", "west-east")
	s.require(result.Status == node.StatusAgreed && len(result.Cells) == keyCount, "an agreed read of all cells")
}

// Two tiles of one node exchange cells without a message, which must not bypass the commit of those beyond the bound.
func TestTileShowsNoUncommittedCellOfItsOwnNodeBeyondTheBound(t *testing.T) {
	file := addOverlaps(makeGroupFile(1, "abc", "west@a", "east@a"), "border", "west-east")
	s := startUncheckedWithConfig(t, file, 1, func(config *node.Config) { config.MaxUnloggedBytes = 400 })
	s.commitTexts(textBatch{"east", "border", 0, 1, 10})
	s.RunFor(settleTime)
	owner := s.GetNode("a")
	key, west := resolveKey(owner, "west/border/note/1"), s.GetTileID("west")
	held := intercept(s.scenario, owner, nil, func(m *wire.Append) bool { return m.Tile == west && len(m.Data) > 0 })
	s.commitTexts(textBatch{"east", "border", 1, 1, 500})
	s.RunFor(50 * time.Millisecond)
	s.require(owner.StateMachine().InspectTiles().InspectCell(key) == "", "west to show the cell only after its commit")
	s.remove(held)
	s.waitUntil("west to show the cell", func() bool { return owner.StateMachine().InspectTiles().InspectCell(key) != "" })
}

// A read of a replica returns a part as soon as that has committed.
func TestWriteSupersedesTheCommittedPartOfAMessage(t *testing.T) {
	file := addOverlaps(makeGroupFile(1, "abc def", "west@a", "east@d"), "border", "west-east")
	s := startUncheckedWithConfig(t, file, 1, func(config *node.Config) { config.MaxUnloggedBytes = 400 })
	owner, west := s.GetNode("a"), s.GetTileID("west")
	var firstPartEnd uint64
	laterParts := intercept(s.scenario, owner, nil, func(m *wire.Append) bool {
		if m.Tile == west && firstPartEnd == 0 && len(m.Data) > 100 {
			firstPartEnd = m.Offset + uint64(len(m.Data))
		}
		return m.Tile == west && firstPartEnd != 0 && m.Offset+uint64(len(m.Data)) > firstPartEnd
	})
	s.commitTexts(textBatch{"east", "border", 0, 5, 200})
	s.waitUntil("the first part to commit", laterParts.hasMatched)
	key := resolveKey(owner, "west/border/note/0")
	s.require(owner.StateMachine().InspectTiles().InspectCell(key) == "", "west to show no part yet")
	s.submitTexts(textBatch{"west", "border", 0, 1, 10}, func(error) {})
	s.remove(laterParts)
	s.RunFor(settleTime)
	register := owner.StateMachine().InspectTiles().InspectCell(key)
	s.require(len(listLiveVersions(register)) == 1 && listLiveVersions(register)[0].Origin == west, "only the write of west to be live")
}

// The push of east waits for its commit at west when the round of a read arrives.
func TestRoundThatFollowsALargeMessageNeedsNoRepetition(t *testing.T) {
	file := addOverlaps(makeGroupFile(1, "abc def", "west@a", "east@d"), "border", "west-east")
	s := startUncheckedWithConfig(t, file, 1, func(config *node.Config) { config.MaxUnloggedBytes = 10 })
	west, east, westID := s.GetNode("a"), s.GetNode("d"), s.GetTileID("west")
	parts := intercept(s.scenario, west, nil, func(m *wire.Append) bool { return m.Tile == westID && len(m.Data) > 0 })
	s.submitTexts(textBatch{"east", "border", 0, 1, 10}, func(error) {})
	s.waitUntil("west to log the push", parts.hasMatched)

	rounds := observe(s.scenario, east, west, func(m *wire.Exchange) bool { return m.IsRound })
	var result *node.OverlapResult
	request := &node.ReadOverlapRequest{Overlap: east.Local.TilesByName["east"].OverlapsByName["west-east"], Timeout: time.Second}
	request.Done = func(answer node.OverlapResult, _ error) { result = &answer }
	east.Submit(func(machine *node.Node) { machine.ReadOverlap(request) })
	s.waitUntil("a round", rounds.hasMatched)
	s.RunFor(2 * s.hopDelay)
	roundID := rounds.packets[0].DecodeMessage().(*wire.Exchange).ID
	replies := observe(s.scenario, west, east, func(m *wire.Exchange) bool { return m.Echo == roundID })
	repetitions := intercept[wire.Exchange](s.scenario, east, west)
	s.remove(parts)
	s.deliver(parts)
	s.waitUntil("west to answer that very round", replies.hasMatched)
	s.remove(repetitions)
	s.waitUntil("the read to end", func() bool { return result != nil })
	s.require(result.Status == node.StatusAgreed, "an agreed read")
}

// Steps of a fixed size log about 1.5 MB/s on this link. The unlogged cells would stay at their bound, and each message would commit first.
func TestSteadyStreamOnAFastLinkIsShownBeforeItsCommit(t *testing.T) {
	const latency, keysPerRequest, warmupRequestCount = time.Millisecond, 30, 100
	s := startUnchecked(t, addOverlaps(makeGroupFile(1, "abc def", "west@a", "east@d"), "border", "west-east"), 1)
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: latency}
	s.RunFor(settleTime)
	receiver, lateCount := s.GetNode("a"), 0
	for request := range 3 * warmupRequestCount {
		s.commitTexts(textBatch{"east", "border", request * keysPerRequest, keysPerRequest, 1000})
		s.RunFor(3 * latency / 2)
		key := resolveKey(receiver, fmt.Sprint("west/border/note/", request*keysPerRequest))
		if request >= warmupRequestCount && receiver.StateMachine().InspectTiles().InspectCell(key) == "" {
			lateCount++
		}
	}
	s.require(lateCount == 0, fmt.Sprint("west to show each request on its arrival, but it showed ", lateCount, " later"))
}
