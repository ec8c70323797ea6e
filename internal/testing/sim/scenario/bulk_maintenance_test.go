package scenario

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// textBatch is a request that gives keyCount keys, from firstKey, incompressible texts of textBytes.
type textBatch struct {
	tile, strip                   string
	firstKey, keyCount, textBytes int
}

// submitTexts sends batch to the tile's owner. It drops the request if there is none.
func (s uncheckedScenario) submitTexts(batch textBatch, done func(error)) {
	owner := s.GetOwner(batch.tile)
	tile, random, data := owner.Local.TilesByName[batch.tile], rand.NewChaCha8([32]byte{byte(batch.firstKey)}), make([]byte, batch.textBytes*3/4)
	request := &node.WriteRequest{Tile: tile, Done: func(_ node.WriteResults, err error) { done(err) }}
	for index := range batch.keyCount {
		_, _ = random.Read(data)
		key := node.Key{Strip: tile.StripsByName[batch.strip], Field: owner.Local.FieldsByName["note"], Name: fmt.Sprint(batch.firstKey + index)}
		request.Writes = append(request.Writes, node.Write{Key: key, Value: cell.NewText(base64.StdEncoding.EncodeToString(data))})
	}
	owner.Submit(func(machine *node.Node) { machine.Write(request) })
}

func (s uncheckedScenario) commitTexts(batch textBatch) {
	s.t.Helper()
	isDone := false
	s.submitTexts(batch, func(err error) {
		s.require(err == nil, fmt.Sprint("the write to commit, but it returned ", err))
		isDone = true
	})
	s.waitUntil("the write to end", func() bool { return isDone })
}

// startOverwriting submits batch at each interval, and rotates it through totalKeyCount keys.
func (s uncheckedScenario) startOverwriting(batch textBatch, totalKeyCount int, interval time.Duration) {
	s.submitTexts(batch, func(error) {})
	batch.firstKey = (batch.firstKey + batch.keyCount) % totalKeyCount
	s.Schedule(interval, func() { s.startOverwriting(batch, totalKeyCount, interval) })
}

func (s uncheckedScenario) getDepotLogBytes() int {
	return int(s.GetOwner("depot").StateMachine().Summarize().LogBytes)
}

func TestTileJoinsALargeStripOfItsOwnNodeOverASlowLink(t *testing.T) {
	const keyCount = 4000
	makeJoinFile := func(generation uint64, overlaps ...string) *topology.File {
		return addOverlaps(makeGroupFile(generation, "abc", "west@a", "east@b", "added@a"), "line", overlaps...)
	}
	s := startUnchecked(t, makeJoinFile(1, "west-east"), 1)
	for key := 0; key < keyCount; key += 100 {
		s.commitTexts(textBatch{"west", "line", key, 100, 1000})
	}
	s.RunFor(stepTimeout)
	s.Network.Intercept, s.Network.BytesPerSecond, s.Network.MaxQueueDelay = nil, 2_500_000, 200*time.Millisecond
	s.applyFile(makeJoinFile(2, "west-east", "west-added"))
	s.RunFor(stepTimeout)
	s.require(s.readOverlap("added", "west-added").Status == node.StatusAgreed, "the overlap to be agreed")
	s.writeValue("added/added/note/key", cell.NewText("small"))
}

func TestCatchUpEndsUnderWritesAboveTheGossipBudget(t *testing.T) {
	s := startWithGossipBudget(t, 100_000)
	s.startOverwriting(textBatch{"depot", "depot", 0, 1, 50_000}, 20, 10*time.Millisecond)
	s.RunFor(time.Second)
	backup := s.GetNode("c")
	backup.Crash()
	s.RunFor(settleTime)
	backup.Start()
	s.require(s.PollUntil(stepTimeout, time.Second, func() bool { return s.takeSurvey(s.GetNode("a")).IsRedundant }), "the backup to catch up")
}

func TestDefinitionIsInstalledUnderWritesAboveThePreloadRate(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "depot@a"), 1)
	s.Network.Intercept = nil
	s.startOverwriting(textBatch{"depot", "depot", 0, 4, 60_000}, 40, 12*time.Millisecond)
	s.RunFor(time.Second / 2)
	file := makeGroupFile(2, "abc", "depot@a")
	file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, "yard")
	s.beginApply(file)
	s.require(s.RunUntil(settleTime, func() bool { return s.GetNode("a").Local.TilesByName["depot"].StripsByName["yard"] != nil }), "the new definition")
}

func TestWritesDoNotOutrunTheLogRewrite(t *testing.T) {
	const keyCount, batchSize, textBytes = 100, 50, 60_000
	s := startUnchecked(t, makeGroupFile(1, "abc", "depot@a"), 1)
	s.Network.Intercept = nil
	peakBytes, commitCount := 0, 0
	var submit func(firstKey int)
	submit = func(firstKey int) {
		s.submitTexts(textBatch{"depot", "depot", firstKey % keyCount, batchSize, textBytes}, func(err error) {
			delay := 20 * time.Millisecond
			if err == nil {
				delay, commitCount = 0, commitCount+1
			}
			s.Schedule(delay, func() {
				peakBytes = max(peakBytes, s.getDepotLogBytes())
				submit(firstKey + batchSize)
			})
		})
	}
	for index := range 6 {
		submit(index * batchSize)
	}
	s.waitUntil("60 commits", func() bool { return commitCount >= 60 })
	// The uncommitted writes add 24 MiB, and a lagging backup adds too.
	const maxBytes = 5*keyCount*textBytes + 48<<20
	s.require(peakBytes < maxBytes, fmt.Sprintf("at most %d bytes of log, but its peak is %d", maxBytes, peakBytes))
}

func TestOwnerChangesDoNotKeepTheLogFromBeingRewritten(t *testing.T) {
	const keyCount, textBytes = 1000, 300
	s := startUnchecked(t, makeGroupFile(1, "abc", "depot@a"), 1)
	s.commitTexts(textBatch{"depot", "depot", 0, keyCount, textBytes})
	liveBytes := s.getDepotLogBytes()
	s.startOverwriting(textBatch{"depot", "depot", keyCount, 1, 4}, 1, 200*time.Millisecond)
	for index := range 15 {
		s.RunFor(5 * time.Second)
		s.awaitOperation(s.beginTileMove("depot", string("bca"[index%3])))
		s.require(s.getDepotLogBytes() < 5*liveBytes, fmt.Sprintf("at most 5 times %d bytes of log, but it has %d", liveBytes, s.getDepotLogBytes()))
	}
}

func TestInheritedLogRewritesDoNotDelayWritesOnASlowLink(t *testing.T) {
	const tileCount, keyCount, batchSize, textBytes, maxLatency = 12, 400, 10, 4000, 250 * time.Millisecond
	var tiles, placements []string
	for index := range tileCount {
		tiles = append(tiles, fmt.Sprint("depot", index))
		placements = append(placements, tiles[index]+"@a")
	}
	s := startUnchecked(t, makeGroupFile(1, "abc", placements...), 1)
	s.Network.Intercept = nil
	for _, tile := range tiles {
		for key := 0; key < keyCount; key += batchSize {
			s.commitTexts(textBatch{tile, tile, key, batchSize, textBytes})
		}
	}
	s.RunFor(stepTimeout)
	var slowest time.Duration
	var writeContinuously func(tile string)
	writeContinuously = func(tile string) {
		if beganAt := s.Now(); s.GetOwner(tile) != nil {
			s.submitTexts(textBatch{tile, tile, keyCount, 1, 4}, func(error) { slowest = max(slowest, s.Now()-beganAt) })
		}
		s.Schedule(100*time.Millisecond, func() { writeContinuously(tile) })
	}
	for _, tile := range tiles {
		writeContinuously(tile)
	}
	// The next owner inherits a due rewrite from each log that is 3 times as long as its last one.
	for index, tile := range tiles {
		for key := 0; int(s.GetOwner(tile).StateMachine().Summarize().LogBytes) < (index+1)*keyCount*textBytes*5/2; key += batchSize {
			s.commitTexts(textBatch{tile, tile, key % keyCount, batchSize, textBytes})
		}
	}
	s.RunFor(time.Second)
	s.Network.BytesPerSecond, s.Network.MaxQueueDelay = 1_250_000, time.Second
	s.GetNode("a").Leave(nil)
	s.RunFor(10 * time.Second)
	s.require(slowest < maxLatency, fmt.Sprintf("each write to end within %v, but one took %v", maxLatency, slowest))
}
