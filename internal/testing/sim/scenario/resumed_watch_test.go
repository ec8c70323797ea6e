package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const largeOverlapCellCount = 4000

// receivedEvents is a watch's sink that keeps every event.
type receivedEvents struct{ events []node.WatchEvent }

func (l *receivedEvents) IsFull() bool                  { return false }
func (l *receivedEvents) End(error)                     {}
func (l *receivedEvents) Deliver(event node.WatchEvent) { l.events = append(l.events, event) }

// startOverlap returns the tiles a and b, which share the strip a-b.
func startOverlap(t *testing.T) *scenario {
	t.Helper()
	nodes := []topology.NodeSpec{makeNode("a", "a", "c", "d"), makeNode("b", "b", "c", "d"), makeNode("c", "c", "b", "d"), makeNode("d", "d", "b", "c")}
	s := newScenario(t, makeFile(nodes, topology.OverlapSpec{Name: "a-b", Tiles: []string{"a", "b"}, Strips: []topology.StripSpec{{Name: "a-b"}}}), 1, nil)
	s.startAll()
	return s
}

// startLargeOverlap is startOverlap with largeOverlapCellCount cells.
func startLargeOverlap(t *testing.T) *scenario {
	t.Helper()
	s := startOverlap(t)
	for index := range largeOverlapCellCount / 500 {
		s.writeBorder("a", fmt.Sprint("initial", index), 500)
	}
	s.RunFor(2 * time.Second)
	return s
}

func (s *scenario) writeBorder(tile, prefix string, keyCount int) {
	s.t.Helper()
	request := &promise.Request{Tile: tile}
	for index := range keyCount {
		request.Writes = append(request.Writes, &promise.Write{Key: promise.Key{Strip: "a-b", Field: "note", Name: fmt.Sprint(prefix, "-", index)}})
	}
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
}

func (s *scenario) watchBorder(resumeDigest uint64, resumesWithChanges bool) *receivedEvents {
	n, log := s.GetOwner("a"), new(receivedEvents)
	tile := n.Local.TilesByName["a"]
	n.Submit(func(machine *node.Node) {
		_, err := machine.StartWatch(&node.WatchRequest{
			Tile: tile, Overlaps: tile.Overlaps, ResumeDigests: []uint64{resumeDigest}, ResumesWithChanges: resumesWithChanges, Timeout: watchTimeout, HeartbeatInterval: time.Second, Sink: log,
		})
		s.require(err == nil, "the watch to start")
	})
	return log
}

func TestWatchResumesAfterAFailoverWithOnlyTheChangesOfBothSides(t *testing.T) {
	s := startLargeOverlap(t)
	first := s.watchBorder(0, true)
	s.writeBorder("b", "seen-b", 2)
	s.writeBorder("a", "seen-a", 2)
	s.RunFor(50 * time.Millisecond)
	digest := first.events[len(first.events)-1].Digest
	s.writeBorder("a", "initial0", 3)
	s.writeBorder("b", "missed", 4)
	s.GetNode("a").Crash()
	s.waitUntil("a failover", func() bool { return s.GetOwner("a").GetOwnerEpoch("a") != 0 })
	s.writeBorder("a", "later", 1)

	resumed, plain := s.watchBorder(digest, true), s.watchBorder(digest, false)
	s.waitUntil("an event of each watch", func() bool { return len(resumed.events) > 0 && len(plain.events) > 0 })
	s.require(plain.events[0].IsSnapshot, "a snapshot for the watch that did not ask for changes")
	if event := resumed.events[0]; event.IsSnapshot || len(event.Cells) != 8 {
		t.Errorf("the first event has %d cells and IsSnapshot %t, expected the 8 changed cells", len(event.Cells), event.IsSnapshot)
	}
}

func TestWatchOfASmallTileResumesWithTheChangesAtItsNewOwner(t *testing.T) {
	s := startOverlap(t)
	s.writeBorder("a", "initial", 25)
	first := s.watchBorder(0, true)
	s.RunFor(2 * time.Second)
	digest := first.events[len(first.events)-1].Digest
	s.GetNode("a").Crash()
	s.writeBorder("b", "missed", 2)
	s.waitUntil("a failover", func() bool { return s.GetOwner("a").GetOwnerEpoch("a") != 0 })
	s.writeBorder("a", "initial", 1)

	resumed := s.watchBorder(digest, true)
	s.waitUntil("an event", func() bool { return len(resumed.events) > 0 })
	if event := resumed.events[0]; event.IsSnapshot || len(event.Cells) != 3 {
		t.Errorf("the first event has %d cells and IsSnapshot %t, expected the 3 changed cells", len(event.Cells), event.IsSnapshot)
	}
}

func TestSnapshotsOfALargeOverlapArePaced(t *testing.T) {
	const watchCount = 100
	s := startLargeOverlap(t)
	var logs []*receivedEvents
	for range watchCount {
		logs = append(logs, s.watchBorder(1, true))
	}
	countSnapshots := func() (count int) {
		for _, log := range logs {
			if len(log.events) > 0 && log.events[0].IsSnapshot && len(log.events[0].Cells) == largeOverlapCellCount {
				count++
			}
		}
		return count
	}
	s.RunFor(100 * time.Millisecond)
	s.require(30 <= countSnapshots() && countSnapshots() <= 40, fmt.Sprintf("about 150,000 cells in 100 ms, but %d snapshots left", countSnapshots()))
	s.RunFor(300 * time.Millisecond)
	s.require(countSnapshots() == watchCount, "every watch to have its snapshot")
}

func TestChangesOfResumedWatchesArePaced(t *testing.T) {
	const watchCount, keyCount = 200, 2000
	s := startLargeOverlap(t)
	first := s.watchBorder(0, true)
	s.RunFor(50 * time.Millisecond)
	digest := first.events[len(first.events)-1].Digest
	s.GetNode("a").Crash()
	s.waitUntil("a failover", func() bool { return s.GetOwner("a").GetOwnerEpoch("a") != 0 })
	s.writeBorder("a", "missed", keyCount)
	var logs []*receivedEvents
	for range watchCount {
		logs = append(logs, s.watchBorder(digest, true))
	}
	countResumed := func() (count int) {
		for _, log := range logs {
			if len(log.events) > 0 && !log.events[0].IsSnapshot && len(log.events[0].Cells) == keyCount {
				count++
			}
		}
		return count
	}
	s.waitUntil("the first watch to resume", func() bool { return countResumed() > 0 })
	s.RunFor(20 * time.Millisecond)
	s.require(countResumed() <= 75, fmt.Sprintf("at most 150,000 cells at once, but %d watches resumed", countResumed()))
	s.RunFor(time.Second)
	s.require(countResumed() == watchCount, "every watch to have resumed with its changes")
}
