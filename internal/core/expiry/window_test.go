package expiry

import (
	"fmt"
	"testing"
	"time"
)

// linkedOwner commits its records over a link with a round trip and a bandwidth.
type linkedOwner struct {
	*testOwner
	roundTrip      time.Duration
	bytesPerSecond int
	// idleAt is when the link has sent all records. commits is in the order of commitTimes.
	idleAt, maxLatency time.Duration
	commitTimes        []time.Duration
	commits            []func(error)
}

func startLinkedOwner(t *testing.T, roundTrip time.Duration, bytesPerSecond int) *linkedOwner {
	o := &linkedOwner{testOwner: startTestOwner(t), roundTrip: roundTrip, bytesPerSecond: bytesPerSecond}
	o.tracker.owner = o
	return o
}

func (o *linkedOwner) AppendRecord(record []byte, done func(error)) {
	o.idleAt = max(o.idleAt, o.Clock.Now) + time.Duration(len(record))*time.Second/time.Duration(o.bytesPerSecond)
	o.commitTimes, o.commits = append(o.commitTimes, o.idleAt+o.roundTrip), append(o.commits, done)
	o.maxLatency = max(o.maxLatency, o.idleAt+o.roundTrip-o.Clock.Now)
}

func (o *linkedOwner) runLinkFor(duration time.Duration) {
	for range duration / time.Millisecond {
		for len(o.commits) > 0 && o.commitTimes[0] <= o.Clock.Now {
			o.commits[0](nil)
			o.commitTimes, o.commits = o.commitTimes[1:], o.commits[1:]
		}
		o.runFor(time.Millisecond)
	}
}

func TestExpiryIsAtMostASecondLateAtTheRoundTripsOfSites(t *testing.T) {
	for roundTrip, keyCount := range map[time.Duration]int{30 * time.Millisecond: 200_000, 100 * time.Millisecond: 30_000} {
		o := startLinkedOwner(t, roundTrip, 100<<20)
		for index := range keyCount {
			o.Write(fmt.Sprintf("%036d", index), 1)
		}
		if o.runLinkFor(testTTL + time.Second); o.updateCount != keyCount {
			t.Errorf("at a round trip of %v, %d cells have expired a second after the TTL, expected %d", roundTrip, o.updateCount, keyCount)
		}
	}
}

func TestExpiriesDoNotFillALinkOfLowBandwidth(t *testing.T) {
	const keyCount, maxLatency = 20_000, 250 * time.Millisecond
	o := startLinkedOwner(t, 30*time.Millisecond, 250_000)
	o.writeKeys(keyCount)
	o.runLinkFor(testTTL)
	o.maxLatency = 0
	if o.runLinkFor(10 * time.Second); o.updateCount != keyCount || o.maxLatency > maxLatency {
		t.Errorf("%d cells have expired with a commit latency of up to %v, expected %d and at most %v", o.updateCount, o.maxLatency, keyCount, maxLatency)
	}
}

func TestWindowOfAnEarlierBurstDoesNotFillASlowedLink(t *testing.T) {
	const keyCount, maxLatency = 60_000, 250 * time.Millisecond
	o := startLinkedOwner(t, time.Millisecond, 100<<20)
	o.writeKeys(keyCount)
	o.runLinkFor(testTTL + time.Second)
	for index := range keyCount {
		o.Write(fmt.Sprintf("%036d", index), 1)
	}
	o.runLinkFor(testTTL - 200*time.Millisecond)
	o.bytesPerSecond, o.maxLatency = 1_000_000, 0
	if o.runLinkFor(10 * time.Second); o.updateCount != 2*keyCount || o.maxLatency > maxLatency {
		t.Errorf("%d cells have expired with a commit latency of up to %v, expected %d and at most %v", o.updateCount, o.maxLatency, 2*keyCount, maxLatency)
	}
}
