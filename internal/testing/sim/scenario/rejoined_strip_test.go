package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const rejoinedPath = "t3/line/peak/k"

func (s uncheckedScenario) tryWriteIfAbsent(path string) (err error) {
	owner, isDone := s.getOwnerOfPath(path), false
	key := resolveKey(owner, path)
	request := &node.WriteRequest{Tile: key.Strip.Tile, Writes: []node.Write{{Key: key, Value: cell.NewInteger(1), HasPrecondition: true}}}
	request.Done = func(_ node.WriteResults, failure error) { isDone, err = true, failure }
	owner.Submit(func(machine *node.Node) { machine.Write(request) })
	s.waitUntil("the write to end", func() bool { return isDone })
	return err
}

// countAnsweredReads reads the key, the strip, the tile and the first overlap of path at n, and returns how many of the 4 reads succeed.
func (s uncheckedScenario) countAnsweredReads(n *sim.Node, path string, consistency node.Consistency) (answeredCount int) {
	key, doneCount := resolveKey(n, path), 0
	countResult := func(err error) {
		if doneCount++; err == nil {
			answeredCount++
		}
	}
	n.Submit(func(machine *node.Node) {
		for _, request := range []*node.ReadTileRequest{{Keys: []node.Key{key}}, {Strips: key.Strip.Overlaps[0].Strips}, {}} {
			request.Tile, request.Consistency, request.IsLocal = key.Strip.Tile, consistency, true
			request.Done = func(_ node.TileResult, err error) { countResult(err) }
			machine.ReadTile(request)
		}
		machine.ReadOverlap(&node.ReadOverlapRequest{
			Overlap: key.Strip.Overlaps[0], Consistency: consistency, Timeout: 50 * time.Millisecond, Done: func(_ node.OverlapResult, err error) { countResult(err) },
		})
	})
	s.waitUntil("the reads to end", func() bool { return doneCount == 4 })
	return answeredCount
}

// startRejoin lets t3 write 80, leave the strip and join it again. The returned rule intercepts the cells, but not the cutoff.
func startRejoin(t *testing.T, remainingTileCount int) (uncheckedScenario, *rule) {
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	s.writeValue(rejoinedPath, cell.NewInteger(80))
	s.applyFile(makeLineOfTiles(2, remainingTileCount, 2))
	cellTransfer := intercept(s.scenario, nil, s.GetNode("g"), hasCells)
	s.applyFile(makeLineOfTiles(3, 4, 4))
	return s, cellTransfer
}

func TestRejoiningTileRefusesWritesUntilItHasTheCells(t *testing.T) {
	for name, remainingTileCount := range map[string]int{"strip removed": 3, "tile removed": 2} {
		t.Run(name, func(t *testing.T) {
			s, cellTransfer := startRejoin(t, remainingTileCount)
			s.writeValue("t4/line/note/first-join", cell.NewText("accepted"))
			s.writeValue("t3/t3/note/private", cell.NewText("accepted"))
			for _, value := range []cell.Value{cell.NewInteger(30), cell.Deleted} {
				_, err := s.tryWriteAt(s.GetOwner("t3"), rejoinedPath, value)
				s.requireRefusalCode(err, node.CodeUnavailable)
			}
			s.requireRefusalCode(s.tryWriteIfAbsent(rejoinedPath), node.CodeUnavailable)
			s.remove(cellTransfer)
			s.RunFor(settleTime)
			s.requireRefusalCode(s.tryWriteIfAbsent(rejoinedPath), node.CodeFailedPrecondition)
			s.writeValue(rejoinedPath, cell.NewInteger(30))
			s.requireShownValue(rejoinedPath, "30")
		})
	}
}

func TestRejoiningTileAnswersOnlyStaleReadsUntilItHasTheCells(t *testing.T) {
	s, cellTransfer := startRejoin(t, 3)
	owner, backup := s.GetNode("g"), s.GetNode("h")
	session := node.Consistency{MinPosition: 1, AllowsStale: true, IsReplicaRead: true}
	requireAnsweredCount := func(n *sim.Node, consistency node.Consistency, expected int) {
		t.Helper()
		actual := s.countAnsweredReads(n, rejoinedPath, consistency)
		s.require(actual == expected, fmt.Sprintf("%s to answer %d reads with %+v, but it answered %d", n, expected, consistency, actual))
	}
	requireAnsweredCount(owner, node.Consistency{}, 0)
	for _, n := range []*sim.Node{owner, backup} {
		requireAnsweredCount(n, session, 0)
		requireAnsweredCount(n, node.Consistency{AllowsStale: true, IsReplicaRead: true}, 4)
	}
	s.requireShownValue("t3/t3/note/private", "absent")
	s.requireShownValue("t4/line/peak/k", "absent")
	s.remove(cellTransfer)
	s.RunFor(settleTime)
	requireAnsweredCount(owner, node.Consistency{}, 4)
	requireAnsweredCount(backup, session, 4)
	s.requireShownValue(rejoinedPath, "80")
}

// t4 leaves its write with t3, and joins again at the other end of the line, which the write has not reached.
func TestRejoiningTileWaitsForWritesThatItsNeighbourLacks(t *testing.T) {
	const path = "t4/line/peak/k"
	s := startUnchecked(t, makeLineOfTiles(1, 4, 4), 1)
	intercept[wire.Broadcast](s.scenario, nil, nil)
	cellTransfer := intercept(s.scenario, s.GetNode("g"), s.GetNode("d"), hasCells)
	s.writeValue(path, cell.NewInteger(80))
	s.applyFile(makeLineOfTiles(2, 4, 3))
	s.applyFile(addOverlaps(makeLineOfTiles(3, 4, 3), "line", "t4-t1"))
	s.requireRefusedWrite("t4/line/note/k")
	s.requireShownValue("t1/line/peak/k", "absent")
	s.GetNode("a").Crash()
	s.RunFor(settleTime)
	s.remove(cellTransfer)
	s.RunFor(settleTime)
	s.writeValue(path, cell.NewInteger(30))
	s.RunFor(settleTime)
	s.requireShownValue(path, "30")
}
