package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsAreHeldOnlyForASlowNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 30 * time.Millisecond
		for _, test := range []struct {
			roundTrip, gap time.Duration
			expectedCount  uint64
		}{
			{minHeldRoundTrip, 0, 1}, {minHeldRoundTrip - 1, 0, 2},
			{roundTrip, roundTrip/batchesPerRoundTrip - 1, 1}, {roundTrip, roundTrip / batchesPerRoundTrip, 2}, {time.Second, maxHoldDelay, 2},
		} {
			s := &writeStream{roundTrip: test.roundTrip, isMonitored: true, holdTimer: time.NewTimer(time.Hour)}
			s.enqueue(&writeRequest{})
			s.takeReleased(make([]byte, frameHeaderBytes))
			time.Sleep(test.gap)
			if s.enqueue(&writeRequest{}); s.releasedCount != test.expectedCount {
				t.Errorf("with %+v, %d of 2 unanswered requests left", test, s.releasedCount)
			}
		}
	})
}
