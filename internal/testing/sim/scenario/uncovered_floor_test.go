package scenario

import (
	"bytes"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// startWithUncoveredFloors returns the line t2 - t4 - t3. The floors of t2, which has no watermark, are the only record of
// the deletes of keys. t3 holds their values behind partition.
func startWithUncoveredFloors(t *testing.T, keyCount int) (s uncheckedScenario, partition *rule, keys []string) {
	t.Helper()
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("/line/note/%0100d", index))
	}
	s = startWithEarlyPurges(t, makeFiveTileFile(1, "t5-t1", "t1-t2", "t2-t3"))
	for _, key := range keys {
		s.writeValue("t1"+key, cell.NewText("old"))
	}
	firstPartition, partition := s.blockPurge(keys...)
	s.remove(firstPartition)
	s.RunFor(time.Minute)
	s.allowsEarlyPurges = false
	abandonedPartition := s.cutGossip("a")
	s.applyAbandoningRunningNodes("abc", makeFiveTileFile(2, "t2-t4", "t4-t3"))
	s.RunFor(settleTime)
	s.remove(abandonedPartition)
	s.requireAbsentKeys("t2", keys)
	return s, partition, keys
}

func (s uncheckedScenario) requireAbsentKeys(tile string, keys []string) {
	s.t.Helper()
	for _, key := range keys {
		s.requireShownValue(tile+key, "absent")
	}
}

// isFloorBatch reports that packet begins a compressed or fragmented exchange from t2 to t4.
func (s uncheckedScenario) isFloorBatch(packet *sim.Packet) bool {
	isLargeExchange := getInnerType(packet) == wire.TypeExchange && packet.MessageType() != wire.TypeExchange
	return isLargeExchange && packet.From == s.GetNode("d") && packet.To == s.GetNode("j")
}

// 500 floors need several messages, of which every second is lost.
func TestLeavingTileSendsFloorsAboveItsWatermark(t *testing.T) {
	for _, keyCount := range []int{1, 500} {
		t.Run(fmt.Sprint(keyCount), func(t *testing.T) {
			s, partition, keys := startWithUncoveredFloors(t, keyCount)
			messageCount := 0
			loss := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
				if !s.isFloorBatch(packet) {
					return false
				}
				messageCount++
				return messageCount%2 == 1
			}}
			s.rules = append(s.rules, loss)
			s.applyFile(makeFiveTileFile(3, "t4-t3"))
			s.require(keyCount == 1 || len(loss.packets) > 1, "several lost messages")
			s.remove(loss)
			s.remove(partition)
			s.RunFor(time.Minute)
			s.requireAbsentKeys("t3", keys)
			s.requireAbsentKeys("t4", keys)
		})
	}
}

// t4 must relay the floors of t2 to t1.
func TestRejoiningTileReceivesFloorsAboveWatermarks(t *testing.T) {
	s, partition, keys := startWithUncoveredFloors(t, 500)
	s.applyAbandoning(makeFiveTileFile(3, "t2-t4", "t4-t1", "t1-t3"))
	s.RunFor(5 * settleTime)
	s.cutGossip("d")
	s.cutGossip("j")
	s.remove(partition)
	s.RunFor(5 * settleTime)
	s.requireLacksCells(false, "t1")
	s.requireAbsentKeys("t1", keys)
}

// The owner of t4 crashes after it has acknowledged the first floors.
func TestLeavingTileSendsFloorsAcrossRestartOfReceiver(t *testing.T) {
	s, partition, keys := startWithUncoveredFloors(t, 500)
	receiver := s.GetOwner("t4")
	batches := &rule{matches: s.isFloorBatch}
	s.rules = append(s.rules, batches)
	removal := s.beginApply(makeFiveTileFile(3, "t4-t3"))
	s.waitUntil("the second message with floors", func() bool { return len(batches.packets) >= 2 })
	receiver.Crash()
	receiver.Start()
	s.awaitOperation(removal)
	s.remove(partition)
	s.RunFor(time.Minute)
	s.requireAbsentKeys("t3", keys)
}

// An acknowledgement does not imply a commit, so it holds only for the owner that sent it.
func TestLeavingTileRepeatsAcknowledgedFloorsToNewOwner(t *testing.T) {
	s, _, keys := startWithUncoveredFloors(t, 1)
	sender, receiver := s.GetOwner("t2"), s.GetOwner("t4")
	hasFloor := func(exchange *wire.Exchange) bool { return bytes.Contains(exchange.Cells, []byte(path.Base(keys[0]))) }
	// Without reports the departure does not end.
	intercept[wire.Report](s.scenario, receiver, nil)
	floors := observe(s.scenario, sender, receiver, hasFinalBound, hasFloor)
	s.beginApply(makeFiveTileFile(3, "t4-t3"))
	s.waitUntil("a final bound with the floor", floors.hasMatched)
	s.RunFor(settleTime)

	previousEpoch := receiver.GetOwnerEpoch("t4")
	receiver.Crash()
	// The sender goes on addressing the previous owner until it learns of the new one.
	isForNewOwner := func(exchange *wire.Exchange) bool { return exchange.ReceiverEpoch > previousEpoch }
	finalBounds := observe(s.scenario, sender, receiver, hasFinalBound, isForNewOwner)
	receiver.Start()
	s.electFor("t4", receiver)
	s.waitUntil("a final bound for the new owner", finalBounds.hasMatched)
	s.require(hasFloor(finalBounds.packets[0].DecodeMessage().(*wire.Exchange)), "the floor in the first final bound for the new owner")
}
