package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// recordingSink keeps a watch's events by overlap. If isSlow is set, each event with cells fills it.
type recordingSink struct {
	watch          *node.Watch
	events         map[string][]node.WatchEvent
	isSlow, isFull bool
}

func (r *recordingSink) IsFull() bool { return r.isFull }

func (r *recordingSink) End(error) {}

func (r *recordingSink) Deliver(event node.WatchEvent) {
	r.events[event.Overlap.Name] = append(r.events[event.Overlap.Name], event)
	r.isFull = r.isFull || r.isSlow && len(event.Cells) > 0
}

func (r *recordingSink) countEvents(overlap string) (agreedCount, unsettledCount, cellCount int) {
	for _, event := range r.events[overlap] {
		if cellCount += len(event.Cells); event.Status == node.StatusAgreed {
			agreedCount++
		}
	}
	return agreedCount, len(r.events[overlap]) - agreedCount, cellCount
}

// recordWatch watches every overlap of f, and discards the events of the first 2 s.
func (s line) recordWatch(timeout, heartbeatInterval time.Duration) *recordingSink {
	sink := s.startRecordedWatch(timeout, heartbeatInterval)
	s.RunFor(2 * time.Second)
	clear(sink.events)
	return sink
}

func (s line) startRecordedWatch(timeout, heartbeatInterval time.Duration) *recordingSink {
	sink, tile := &recordingSink{events: map[string][]node.WatchEvent{}}, s.f.Local.TilesByName["f"]
	s.f.Submit(func(machine *node.Node) {
		var err error
		sink.watch, err = machine.StartWatch(&node.WatchRequest{Tile: tile, Overlaps: tile.Overlaps, Timeout: timeout, HeartbeatInterval: heartbeatInterval, Sink: sink})
		s.require(err == nil, "the watch to start")
	})
	return sink
}

func (s line) writeBorderKeys(keyCount int) {
	request := &promise.Request{Tile: "f"}
	for index := range keyCount {
		request.Writes = append(request.Writes, &promise.Write{Key: promise.Key{Strip: borderKey.Strip, Field: borderKey.Field, Name: fmt.Sprint(index)}})
	}
	s.checker.SubmitWrite(request, nil)
}

func TestBusyOverlapDoesNotStarveTheOthersOfASlowWatch(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	sink := s.recordWatch(watchTimeout, 250*time.Millisecond)
	sink.isSlow = true
	for range 20 {
		s.writeBorderKeys(20)
		s.RunFor(100 * time.Millisecond)
		// The sink is full again before any round has ended.
		s.f.Submit(func(machine *node.Node) {
			sink.isFull = false
			machine.ResumeWatch(sink.watch)
			sink.isFull = true
		})
	}
	agreedCount, _, _ := sink.countEvents("f-third")
	_, _, cellCount := sink.countEvents("c-f")
	s.require(agreedCount >= 6 && cellCount >= 100, fmt.Sprintf("6 heartbeats of f-third and 100 cells of c-f, but there are %d and %d", agreedCount, cellCount))
}

func TestFullSinkUnsettlesEachOverlapOnceAndLosesNoChange(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	sink := s.recordWatch(watchTimeout, 250*time.Millisecond)
	sink.isFull = true
	s.writeBorderKeys(20)
	for _, duration := range []time.Duration{510 * time.Millisecond, time.Second} {
		s.RunFor(duration)
		for _, overlap := range []string{"c-f", "f-third"} {
			s.require(fmt.Sprint(sink.countEvents(overlap)) == "0 1 0", "one unsettled event without cells")
		}
	}
	sink.isFull = false
	s.RunFor(time.Second)
	agreedCount, _, cellCount := sink.countEvents("c-f")
	s.require(agreedCount > 0 && cellCount == 20, "agreement with every written cell")
}

func TestLongTimeoutDoesNotDelayHeartbeats(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	sink := s.recordWatch(5*time.Second, 250*time.Millisecond)
	intercept[wire.Exchange](s.scenario, s.f, s.c)
	for range 4 {
		clear(sink.events)
		for range 10 {
			s.checker.SubmitWrite(makeRequest(s.c, borderKey), nil)
			s.RunFor(50 * time.Millisecond)
		}
		s.require(len(sink.events["c-f"]) > 0, "an event within two heartbeat intervals")
	}
}

func TestLongTimeoutLetsAWatchAgreeOverALongRoundTrip(t *testing.T) {
	// A round may wait for the previous exchange, so two round trips must fit in two heartbeat intervals.
	for _, test := range []struct{ heartbeatInterval, latency time.Duration }{
		{250 * time.Millisecond, 110 * time.Millisecond}, {2 * time.Second, 110 * time.Millisecond}, {2 * time.Second, 220 * time.Millisecond},
	} {
		s := newLine(newScenario(t, makeLineFile("m-f"), 1, func(config *node.Config) { config.FailureTimeout = 2 * time.Second }))
		s.startAll()
		s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: test.latency, Max: test.latency}
		sink := s.recordWatch(5*time.Second, test.heartbeatInterval)
		s.RunFor(10 * time.Second)
		clear(sink.events)
		s.RunFor(5 * time.Second)
		agreedCount, unsettledCount, _ := sink.countEvents("c-f")
		s.require(agreedCount > 0 && unsettledCount == 0, fmt.Sprintf("only agreed events, but %d are agreed and %d unsettled", agreedCount, unsettledCount))
	}
}

func TestDelayWithinTimeoutAndHeartbeatIntervalUnsettlesNoWatch(t *testing.T) {
	s := newLine(newScenario(t, makeLineFile("m-f"), 1, func(config *node.Config) { config.FailureTimeout = 2 * time.Second }))
	s.startAll()
	sink := s.recordWatch(5*time.Second, time.Minute)
	s.c.Pause()
	s.RunFor(700 * time.Millisecond)
	s.c.Resume()
	s.RunFor(2 * time.Second)
	_, unsettledCount, _ := sink.countEvents("c-f")
	s.require(unsettledCount == 0, "no unsettled event")
}

func TestLargeChangeIsPacedAmongItsWatchers(t *testing.T) {
	const watchCount, keyCount = 50, 4000
	s := startLine(t, "m-f", noLogRewrites)
	var sinks []*recordingSink
	for range watchCount {
		sinks = append(sinks, s.recordWatch(watchTimeout, 250*time.Millisecond))
	}
	countServed := func() (servedCount int) {
		for _, sink := range sinks {
			_, _, cellCount := sink.countEvents("c-f")
			servedCount += cellCount / keyCount
		}
		return servedCount
	}
	s.writeBorderKeys(keyCount)
	s.waitUntil("the first watcher to get the change", func() bool { return countServed() > 0 })
	s.require(countServed() < watchCount/2, "most watchers to get the change later")
	s.waitUntil("every watcher to get the change", func() bool { return countServed() == watchCount })
}

func TestStateIsUnconfirmedAfterARestartWithoutPeers(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	requireConfirmed := func(expected bool) {
		s.RunFor(settleTime)
		actual := !expected
		s.f.Submit(func(machine *node.Node) { actual = machine.IsStateConfirmed() })
		s.RunFor(time.Second)
		s.require(actual == expected, fmt.Sprint("IsStateConfirmed to return ", expected))
	}
	requireConfirmed(true)
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.f.Start()
	requireConfirmed(false)
}
