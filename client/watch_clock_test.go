package client

import (
	"testing"
	"time"
)

// The node sends a response every 250 ms of its clock, and the watch replaces its stream when it is told to.
func TestWatchClockUnderSlewAndDelay(t *testing.T) {
	const interval, maxDelay, latency, duration = 250 * time.Millisecond, 250 * time.Millisecond, time.Millisecond, 100 * time.Second
	for name, test := range map[string]struct {
		nodeClockRate float64
		// getQueueDelay returns the wait in transit of a response that is sent at the given time.
		getQueueDelay                      func(time.Duration) time.Duration
		maxStreamCount                     int
		expectsAllFresh, expectsFreshAtEnd bool
	}{
		"equal clocks":          {1, func(time.Duration) time.Duration { return 0 }, 1, true, true},
		"fast node":             {1.083, func(time.Duration) time.Duration { return 0 }, 1, true, true},
		"slow node":             {0.917, func(time.Duration) time.Duration { return 0 }, 50, true, true},
		"opposite slews":        {0.846, func(time.Duration) time.Duration { return 0 }, 100, true, true},
		"node clock nearly off": {0.3, func(time.Duration) time.Duration { return 0 }, 100, false, false},
		"slowly growing queue":  {1, func(now time.Duration) time.Duration { return now / 20 }, 100, false, false},
		"standing queue":        {1, func(time.Duration) time.Duration { return 1500 * time.Millisecond }, 50, false, false},
		"queue that drains": {1, func(now time.Duration) time.Duration {
			return max(0, min(now, 20*time.Second-now))
		}, 20, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			origin, clock := time.Now(), newWatchClock(maxDelay)
			streamCount, isFresh := 0, false
			for now := time.Duration(0); now < duration; streamCount++ {
				clock.startStream(origin.Add(now), origin.Add(now))
				startTime, lastFreshTime := now, now+test.getQueueDelay(now)
				for elapsed, needsBaseline := time.Duration(0), false; !needsBaseline && now < duration; elapsed += interval {
					sendTime := startTime + time.Duration(float64(elapsed)/test.nodeClockRate)
					queueDelay := test.getQueueDelay(sendTime)
					now = sendTime + latency + queueDelay
					needsBaseline = clock.recordResponse(origin.Add(now), elapsed, elapsed == 0)
					switch isFresh = !clock.isStale(origin.Add(now)); {
					case isFresh && queueDelay > maxDelay:
						t.Fatalf("at %v, a response that waited %v is fresh", now, queueDelay)
					case isFresh:
						lastFreshTime = now
					case test.expectsAllFresh || now-lastFreshTime > 2*maxStaleDuration:
						t.Fatalf("at %v, the stream has been stale since %v", now, lastFreshTime)
					}
				}
			}
			if streamCount > test.maxStreamCount || test.expectsFreshAtEnd && !isFresh {
				t.Errorf("the watch used %d streams (expected at most %d), and the freshness of its last response is %v", streamCount, test.maxStreamCount, isFresh)
			}
		})
	}
}

func TestSlowStreamsAreNotReplacedWithoutPause(t *testing.T) {
	const maxDelay, roundTrip, duration = 250 * time.Millisecond, 300 * time.Millisecond, 20 * time.Second
	clock, start, streamCount := newWatchClock(maxDelay), time.Unix(1, 0), 0
	for now := start; now.Sub(start) < duration; streamCount++ {
		clock.startStream(now, now.Add(roundTrip))
		now = now.Add(roundTrip)
		for elapsed := time.Duration(0); elapsed < duration && !clock.recordResponse(now, elapsed, false); elapsed += maxDelay {
			now = now.Add(maxDelay)
		}
	}
	if expected := int(duration/maxStaleDuration) + 1; streamCount > expected {
		t.Errorf("%d streams were opened in %v, expected at most %d", streamCount, duration, expected)
	}
}

// In a burst of reconnections, a node reads the request late and then answers at once.
func TestStreamWhoseRequestWaitedIsReplacedSoon(t *testing.T) {
	const maxDelay, requestDelay = 250 * time.Millisecond, 400 * time.Millisecond
	clock, start, elapsed := newWatchClock(maxDelay), time.Unix(1, 0), time.Duration(0)
	clock.startStream(start, start)
	for !clock.recordResponse(start.Add(requestDelay+elapsed), elapsed, false) {
		elapsed += maxDelay
	}
	if elapsed > maxDelay {
		t.Errorf("the stream was stale for %v, expected at most %v", elapsed, maxDelay)
	}
}
