package scenario

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func makeOverlapsFile(generation uint64, overlaps ...string) *topology.File {
	return addOverlaps(makeLineOfTiles(generation, 4, 1), "line", overlaps...)
}

func makeFiveTileFile(generation uint64, overlaps ...string) *topology.File {
	return addOverlaps(makeGroupFile(generation, "abc def ghi jkl xyz", "t1@a", "t2@d", "t3@g", "t4@j", "t5@x"), "line", overlaps...)
}

// getInnerType is Packet.MessageType, except that it looks inside a first fragment and a compressed message.
func getInnerType(packet *sim.Packet) wire.MessageType {
	_, frames, _ := wire.DecodeHeader(packet.Payload)
	message, _, _ := codec.SplitFrame(frames)
	if fragment, isFragment := packet.DecodeMessage().(*wire.Fragment); isFragment && fragment.Index == 0 {
		message = fragment.Data
	}
	if wire.MessageType(message[0]) == wire.TypeCompressed {
		// A Snappy block begins with its decoded size and a literal. A length code above 59 has that many more bytes.
		_, sizeBytes := binary.Uvarint(message[1:])
		literal := message[1+sizeBytes:]
		message = literal[1+max(int(literal[0]>>2)-59, 0):]
	}
	return wire.MessageType(message[0])
}

// cutGossip drops the exchanges and broadcasts of one node, or those between two. Each character of names is a node.
func (s uncheckedScenario) cutGossip(names string) *rule {
	nodes := s.listNodes(names)
	r := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
		isGossip := getInnerType(packet) == wire.TypeExchange || getInnerType(packet) == wire.TypeBroadcast
		return isGossip && !slices.ContainsFunc(nodes, func(n *sim.Node) bool { return packet.From != n && packet.To != n })
	}}
	s.rules = append(s.rules, r)
	return r
}

// startWithEarlyPurges returns a cluster that may purge a delete which some tile lacks. Stored formats 2 and 3 can hold such a purge.
// The caller clears allowsEarlyPurges once it has that purge.
func startWithEarlyPurges(t *testing.T, file *topology.File) (s uncheckedScenario) {
	t.Helper()
	s = startUncheckedWithConfig(t, file, 1, func(config *node.Config) {
		config.IgnoresCommonWatermark = func() bool { return s.scenario != nil && s.allowsEarlyPurges }
	})
	s.allowsEarlyPurges = true
	return s
}

// startWithPurgedValue returns the line t1 - t2 - t3. t1 and t2 have forgotten a deleted key, whose value t3 holds behind partition.
func startWithPurgedValue(t *testing.T) (s uncheckedScenario, partition *rule) {
	t.Helper()
	s = startWithEarlyPurges(t, makeOverlapsFile(1, "t1-t2", "t2-t3"))
	s.writeValue("t1/line/note/k", cell.NewText("old"))
	s.RunFor(settleTime)
	partition = s.cutGossip("a")
	s.writeValue("t1/line/note/k", cell.Deleted)
	s.writeValue("t2/line/note/raises_the_target", cell.Deleted)
	s.RunFor(time.Minute)
	s.remove(partition)
	partition = s.cutGossip("g")
	s.RunFor(time.Minute)
	s.requireShownValue("t2/line/note/k", "absent")
	s.requireShownValue("t3/line/note/k", "old")
	s.allowsEarlyPurges = false
	return s, partition
}

// startWithJoinBelowWatermark returns the line t5 - t1 - t2 - t4 - t3. t1 has purged a key, whose value t3 holds behind partition.
// t2 has a floor but no watermark, and t4 has joined with neither.
func startWithJoinBelowWatermark(t *testing.T) (s uncheckedScenario, partition *rule) {
	t.Helper()
	s, firstPartition, partition := startWithBlockedPurge(t)
	s.remove(firstPartition)
	s.RunFor(time.Minute)
	s.requireShownValue("t2/line/note/k", "absent")
	s.allowsEarlyPurges = false
	s.applyFile(makeFiveTileFile(2, "t5-t1", "t1-t2", "t2-t4", "t4-t3"))
	s.RunFor(settleTime)
	return s, partition
}

// startWithBlockedPurge returns the line t5 - t1 - t2 - t3. t1 has deleted a key, and lacks only the bound of t5, which is behind firstPartition.
// t3 holds the value behind lastPartition, and t2 has lost its bound in a restart.
func startWithBlockedPurge(t *testing.T) (s uncheckedScenario, firstPartition, lastPartition *rule) {
	t.Helper()
	s = startWithEarlyPurges(t, makeFiveTileFile(1, "t5-t1", "t1-t2", "t2-t3"))
	firstPartition, lastPartition = s.blockPurge()
	return s, firstPartition, lastPartition
}

// blockPurge takes the steps of startWithBlockedPurge. t1 also deletes extraKeys, which are paths without the tile's name.
func (s uncheckedScenario) blockPurge(extraKeys ...string) (firstPartition, lastPartition *rule) {
	s.t.Helper()
	s.writeValue("t1/line/note/k", cell.NewText("old"))
	s.RunFor(settleTime)
	middlePartition := s.cutGossip("ad")
	intercept[wire.Broadcast](s.scenario, nil, nil)
	s.writeValue("t1/line/note/k", cell.Deleted)
	for _, key := range extraKeys {
		s.writeValue("t1"+key, cell.Deleted)
	}
	s.writeValue("t3/line/note/raises_the_target", cell.Deleted)
	s.RunFor(settleTime)
	firstPartition = s.cutGossip("x")
	s.RunFor(time.Minute)
	lastPartition = s.cutGossip("g")
	s.remove(middlePartition)
	s.RunFor(5 * settleTime)
	s.GetNode("d").Crash()
	s.GetNode("d").Start()
	s.RunFor(time.Minute)
	s.awaitOwner(s.GetNode("d"), "t2")
	s.requireShownValue("t2/line/note/k", "deleted")
	s.requireShownValue("t3/line/note/k", "old")
	return firstPartition, lastPartition
}

// requirePurgedValueAbsent lets the tiles settle, and checks that t3 and t4 lack the key of startWithPurgedValue.
func (s uncheckedScenario) requirePurgedValueAbsent() {
	s.t.Helper()
	s.RunFor(5 * settleTime)
	s.requireShownValue("t3/line/note/k", "absent")
	s.requireShownValue("t4/line/note/k", "absent")
}

// observeWatermarks returns a function for the highest watermark that sender has since sent in a bound.
// An absent value does not show that, because a floor also rejects it.
func (s uncheckedScenario) observeWatermarks(sender *sim.Node) (getWatermark func() uint64) {
	var watermark uint64
	observe(s.scenario, sender, nil, func(exchange *wire.Exchange) bool {
		for _, bound := range exchange.Bounds {
			watermark = max(watermark, bound.Watermark)
		}
		return false
	})
	return func() uint64 { return watermark }
}

func hasFinalBound(exchange *wire.Exchange) bool {
	return slices.ContainsFunc(exchange.Bounds, func(bound wire.Bound) bool { return bound.DepartureRevision != 0 })
}

// t4 joins behind the partition, so the strip's tree gives it no watermark.
func TestRemainingTileRejectsValueThatDepartedTilesHavePurged(t *testing.T) {
	s, partition := startWithJoinBelowWatermark(t)
	getPurgedWatermark, getAdoptedWatermark := s.observeWatermarks(s.GetOwner("t1")), s.observeWatermarks(s.GetOwner("t4"))
	s.applyFile(makeFiveTileFile(3, "t4-t3"))
	s.require(getPurgedWatermark() > 1 && getAdoptedWatermark() >= getPurgedWatermark(), "t4 to adopt the watermark of t1 before the departure ends")
	s.remove(partition)
	s.requirePurgedValueAbsent()
}

// The value may reach t4 after the last bound of t2, but before t4 has committed the watermark.
func TestDepartureWaitsUntilRemainingTileHoldsNoPurgedValue(t *testing.T) {
	s, partition := startWithJoinBelowWatermark(t)
	d, j := s.GetNode("d"), s.GetNode("j")
	lastBounds := observe(s.scenario, d, j, hasFinalBound)
	removal := s.beginApply(makeFiveTileFile(3, "t4-t3"))
	s.waitUntil("the last bound of t2", lastBounds.hasMatched)
	leavingPartition := s.cutGossip("d")
	s.remove(partition)
	s.RunFor(time.Minute)
	s.require(!removal.IsDone, "the removal to wait until t4 has compared its cells with those of t2 again")
	s.remove(leavingPartition)
	s.awaitOperation(removal)
	s.requirePurgedValueAbsent()
}

// Two final bounds of t2 are delayed until t4 has the value. Their digests match the earlier views of t4 that they echo.
func TestDepartureIgnoresFinalBoundThatEchoesViewFromBeforeAdoption(t *testing.T) {
	s, partition := startWithJoinBelowWatermark(t)
	d, g, j := s.GetNode("d"), s.GetNode("g"), s.GetNode("j")
	values := intercept(s.scenario, g, j, func(m *wire.Exchange) bool { return bytes.Contains(m.Cells, []byte("old")) })
	s.remove(partition)
	s.waitUntil("t3 to send the value", values.hasMatched)
	partition = s.cutGossip("g")
	finalBounds := intercept(s.scenario, d, j, hasFinalBound)
	removal := s.beginApply(makeFiveTileFile(3, "t4-t3"))
	s.waitUntil("two final bounds of t2", func() bool { return len(finalBounds.packets) == 2 })
	leavingPartition := s.cutGossip("d")
	s.remove(values, finalBounds)
	for _, packet := range slices.Concat(values.packets[:1], finalBounds.packets) {
		s.Network.Deliver(packet)
		s.RunFor(20 * time.Millisecond)
	}
	s.RunFor(time.Minute)
	s.requireShownValue("t4/line/note/k", "old")
	s.require(!removal.IsDone, "the removal to wait while t4 holds the purged value")
	s.remove(leavingPartition, partition)
	s.awaitOperation(removal)
	s.requirePurgedValueAbsent()
}

// t2 has the watermark of t1, although the cutoffs of both have risen since.
func TestDepartureDoesNotWaitForUnreachableTileIfWatermarksAreEqual(t *testing.T) {
	s, partition := startWithPurgedValue(t)
	s.writeValue("t1/line/note/raises_the_cutoffs", cell.Deleted)
	s.RunFor(time.Minute)
	s.applyFile(makeOverlapsFile(2, "t2-t3"))
	s.remove(partition)
	s.RunFor(5 * settleTime)
	s.requireShownValue("t3/line/note/k", "absent")
}

func TestDepartureWaitsForTileThatHasJoinedWithAPurgedValue(t *testing.T) {
	s, partition := startWithJoinBelowWatermark(t)
	s.remove(partition)
	partition = s.cutGossip("d")
	s.RunFor(5 * settleTime)
	s.requireShownValue("t4/line/note/k", "old")
	removal := s.beginApply(makeFiveTileFile(3, "t4-t3"))
	s.RunFor(time.Minute)
	s.require(!removal.IsDone, "the removal to wait for the watermark of t4")
	s.remove(partition)
	s.awaitOperation(removal)
	s.requirePurgedValueAbsent()
}

// t1 gets its watermark only during its departure, and t2 gets none.
func TestLeavingTileDoesNotPurgeAfterItsFinalBound(t *testing.T) {
	s, firstPartition, lastPartition := startWithBlockedPurge(t)
	// Without the reports of t2's owner, the departure lasts until t1 has had time to purge.
	reports := intercept[wire.Report](s.scenario, s.GetOwner("t2"), nil)
	removal := s.beginApply(makeFiveTileFile(2, "t2-t4", "t4-t3"))
	s.RunFor(settleTime)
	s.remove(firstPartition)
	s.RunFor(2 * settleTime)
	// The final result does not show a purge, because t2 also passes on the floor that would replace the delete.
	s.requireShownValue("t1/line/note/k", "deleted")
	s.requireShownValue("t2/line/note/k", "deleted")
	s.remove(reports)
	s.awaitOperation(removal)
	s.RunFor(settleTime)
	s.applyFile(makeFiveTileFile(3, "t4-t3"))
	s.remove(lastPartition)
	s.RunFor(time.Minute)
	s.requirePurgedValueAbsent()
}

func TestLeavingTileRemovesCellsThatOtherTilesPurge(t *testing.T) {
	s := startUnchecked(t, addOverlaps(makeFiveTileFile(1, "t1-t2"), "other", "t3-t4", "t4-t5"), 1)
	partition := s.cutGossip("ad")
	s.writeValue("t1/line/note/own", cell.Deleted)
	// t1 is leaving for as long as t5 cannot leave the other strip.
	s.cutGossip("x")
	removal := s.beginApply(addOverlaps(makeFiveTileFile(2, "t2-t3"), "other", "t3-t4"))
	s.RunFor(settleTime)
	s.remove(partition)
	s.writeValue("t2/line/note/k", cell.Deleted)
	s.RunFor(2 * time.Minute)
	s.require(!removal.IsDone, "the removal to wait for t5")
	s.requireShownValue("t1/line/note/own", "deleted")
	s.require(s.GetOwner("t1").StateMachine().Summarize().CellCount == 1, "t1 to store only its own delete")

	removal.Cancel()
	s.RunFor(time.Minute)
	s.requireShownValue("t1/line/note/own", "absent")
}

func TestJoinedTileRejectsValueThatAbandonedTilesHavePurged(t *testing.T) {
	s, partition := startWithPurgedValue(t)
	s.applyFile(makeOverlapsFile(2, "t1-t2", "t2-t4", "t4-t3"))
	s.RunFor(settleTime)
	s.requireLacksCells(false, "t4")
	s.isolate(s.listNodes("abcdef")...)
	s.applyAbandoning(makeOverlapsFile(3, "t4-t3"))
	s.remove(partition)
	s.requirePurgedValueAbsent()
}

// A tile that joins through t4 adopts only the watermark of t4's first bound with HasCells.
func TestJoinEndsOnlyAfterAdoptedWatermarkHasCommitted(t *testing.T) {
	s, _ := startWithPurgedValue(t)
	getPurgedWatermark := s.observeWatermarks(s.GetOwner("t2"))
	var joinedWatermarks []uint64
	observe(s.scenario, s.GetOwner("t4"), nil, func(exchange *wire.Exchange) bool {
		for _, bound := range exchange.Bounds {
			if bound.HasCells {
				joinedWatermarks = append(joinedWatermarks, bound.Watermark)
			}
		}
		return false
	})
	s.applyFile(makeOverlapsFile(2, "t1-t2", "t2-t4", "t4-t3"))
	s.RunFor(settleTime)
	s.require(getPurgedWatermark() > 1 && len(joinedWatermarks) > 0, "a watermark from t2, and the end of t4's join")
	s.require(slices.Min(joinedWatermarks) >= getPurgedWatermark(), "every bound of t4 with HasCells to have the watermark of t2")
}
