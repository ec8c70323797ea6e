package scenario

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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

// showUnloggedBatch makes c show 1 MB of cells of f that are not in its log, and returns the last write.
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
func TestReloadSealsAStripWhoseUnloggedCellsNeedSeveralRecords(t *testing.T) {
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
func TestMoveWaitsUntilTheHandoverCanSealTheStrips(t *testing.T) {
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

func TestMoveDoesNotWaitForABacklogThatStays(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.showUnloggedBatch()
	s.beginMoveOfC()
	for deadline := s.Now() + 10*time.Second; !isOwner(s.b1, "c"); s.RunFor(100 * time.Millisecond) {
		s.require(s.Now() < deadline, "the move to end while f keeps writing")
		s.requireOutcome(s.checker.SubmitWrite(makeBorderBatch(1000), nil), promise.OutcomeAcknowledged)
	}
	s.requireConvergence()
}
