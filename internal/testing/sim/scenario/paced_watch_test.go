package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const pacedWatchCount, pacedKeyCount = 300, 4000

// beginPacedChange gives the overlap c-f a change that takes 1.2 s to reach its watchers at the paced rate. It returns
// when the first has it.
func (s line) beginPacedChange() (sinks []*recordingSink) {
	for range pacedWatchCount {
		sinks = append(sinks, s.startRecordedWatch(watchTimeout, 250*time.Millisecond))
	}
	s.RunFor(time.Second)
	s.writeBorderKeys(pacedKeyCount)
	s.waitUntil("the first watcher to get the change", func() bool { return countServedSinks(sinks) > 0 })
	return sinks
}

func countServedSinks(sinks []*recordingSink) (servedCount int) {
	for _, sink := range sinks {
		_, _, cellCount := sink.countEvents("c-f")
		servedCount += cellCount / pacedKeyCount
	}
	return servedCount
}

func TestSnapshotDoesNotWaitBehindPacedChanges(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.beginPacedChange()
	sink := s.startRecordedWatch(watchTimeout, 250*time.Millisecond)
	s.RunFor(100 * time.Millisecond)
	s.require(countServedSinks([]*recordingSink{sink}) == 1, "the new watch to have its snapshot")
}

func TestWatchGetsHeartbeatsWhileItsChangeIsPaced(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	sinks := s.beginPacedChange()
	s.RunFor(200 * time.Millisecond)
	for _, sink := range sinks {
		clear(sink.events)
	}
	s.RunFor(600 * time.Millisecond)
	for index, sink := range sinks {
		s.require(len(sink.events["c-f"]) >= 2, fmt.Sprint("two events in 600 ms for watch ", index))
	}
}

func TestSentChangesDoNotDelayTheOthers(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	sinks := s.beginPacedChange()
	for range 40 {
		s.f.Submit(func(machine *node.Node) {
			for _, sink := range sinks {
				if _, _, cellCount := sink.countEvents("c-f"); cellCount > 0 {
					machine.ReportLargeEventSent(sink.watch)
				}
			}
		})
		s.RunFor(10 * time.Millisecond)
	}
	s.require(countServedSinks(sinks) == pacedWatchCount, "every watcher to have the change after 400 ms")
}

// The watcher misses a purge, so its agreed overlap needs a snapshot, whose listing takes over a second.
func TestSnapshotFromBeforeAnUnsettledEventIsNotAgreed(t *testing.T) {
	s := newLine(newScenario(t, makeLineFile("m-f"), 1, func(config *node.Config) { config.ScanCellCount = 1 }))
	s.startAll()
	s.writeBorderKeys(500)
	sink := s.recordWatch(5*time.Second, 10*time.Minute)
	sink.isFull = true
	deleted := promise.Key{Strip: borderKey.Strip, Field: borderKey.Field, Name: "0"}
	s.requireOutcome(s.checker.SubmitWrite(&promise.Request{Tile: "f", Writes: []*promise.Write{{Key: deleted, IsDelete: true}}}, nil), promise.OutcomeAcknowledged)
	s.RunFor(time.Minute)
	s.Options.BatchLatency, sink.isFull = sim.Latency{Min: 3 * time.Millisecond, Max: 3 * time.Millisecond}, false
	s.f.Submit(func(machine *node.Node) { machine.ResumeWatch(sink.watch) })
	s.RunFor(settleTime)
	events := sink.events["c-f"]
	s.require(len(events) >= 2 && events[0].Status == node.StatusUnsettled && events[1].IsSnapshot, "an unsettled event, and then a snapshot")
	s.require(events[1].Status == node.StatusUnsettled, "the snapshot to be unsettled, since its read preceded the previous event")
	s.require(events[len(events)-1].Status == node.StatusAgreed, "an agreed event after the snapshot")
}

func TestManyChangesBelowLargeCellCountArePaced(t *testing.T) { checkMediumEventsArePaced(t, false) }

func TestManySnapshotsBelowLargeCellCountArePaced(t *testing.T) { checkMediumEventsArePaced(t, true) }

func checkMediumEventsArePaced(t *testing.T, areSnapshots bool) {
	const watchCount, keyCount = 1000, 250
	s := startLine(t, "m-f", noLogRewrites)
	if areSnapshots {
		s.writeBorderKeys(keyCount)
		s.RunFor(time.Second)
	}
	var sinks []*recordingSink
	for range watchCount {
		sinks = append(sinks, s.startRecordedWatch(watchTimeout, 250*time.Millisecond))
	}
	countCells := func() (totalCount int) {
		for _, sink := range sinks {
			_, _, cellCount := sink.countEvents("c-f")
			totalCount += cellCount
		}
		return totalCount
	}
	if !areSnapshots {
		s.RunFor(time.Second)
		s.writeBorderKeys(keyCount)
	}
	s.waitUntil("the first watcher to get the change", func() bool { return countCells() > 0 })
	s.RunFor(10 * time.Millisecond)
	s.require(countCells() <= 150_000, fmt.Sprintf("at most 150,000 cells at once, but %d left", countCells()))
	s.RunFor(300 * time.Millisecond)
	s.require(countCells() == watchCount*keyCount, "every watcher to have the change")
}
