package client

import (
	"testing"
	"time"
)

func TestRequestsAreHeldOnlyForASlowNode(t *testing.T) {
	for roundTrip, expectedCount := range map[time.Duration]uint64{minHeldRoundTrip: 1, minHeldRoundTrip - 1: 2} {
		s := &writeStream{roundTrip: roundTrip, isMonitored: true, holdTimer: time.NewTimer(time.Hour)}
		s.enqueue(&writeRequest{})
		s.takeReleased(make([]byte, frameHeaderBytes))
		if s.enqueue(&writeRequest{}); s.releasedCount != expectedCount {
			t.Errorf("with a round trip of %v, %d of 2 unanswered requests left, expected %d", roundTrip, s.releasedCount, expectedCount)
		}
	}
}
