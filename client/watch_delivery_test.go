package client

import (
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
)

func TestHeartbeatsPostponeTheExpiryTimer(t *testing.T) {
	w := &watch{
		client: &Client{clock: bootclock.New(bootclock.System{})}, request: new(sheafv1.WatchRequest), overlaps: map[subject]*watchedOverlap{},
		silenceTimeout: time.Hour, clock: newWatchClock(time.Hour), cancel: func() {},
		handle: func(*sheafv1.WatchEvent, func() time.Duration) error { return nil },
	}
	defer w.stopDelivery()
	startTime := w.readClock()
	w.clock.startStream(startTime, startTime)
	for _, step := range []struct {
		overlaps                  []string
		arrival, expectedEarliest time.Duration
	}{{[]string{"a", "b"}, 0, 0}, {[]string{"a", "b"}, time.Second, time.Second}, {[]string{"a"}, 2 * time.Second, time.Second}} {
		var events []*sheafv1.WatchEvent
		for _, overlap := range step.overlaps {
			events = append(events, &sheafv1.WatchEvent{Overlap: overlap, Status: sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED})
		}
		err := w.deliverEvents(events, startTime.Add(step.arrival))
		if actual := w.nextExpiry.Sub(startTime) - w.silenceTimeout; err != nil || actual != step.expectedEarliest {
			t.Errorf("after %v the timer counts from %v with error %v, expected %v", step.overlaps, actual, err, step.expectedEarliest)
		}
	}
}
