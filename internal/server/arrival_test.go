package server

import (
	"testing"
	"time"
)

func TestRequestsAfterAStallCountFromItsBeginning(t *testing.T) {
	var stalls stallDetector
	for _, milliseconds := range []time.Duration{0, 100, 200, 300, 400, 5000, 5100, 5200, 5300} {
		stalls.recordTick(milliseconds * time.Millisecond)
	}
	for readTime, expected := range map[time.Duration]time.Duration{450: 450, 4999: 200, 5050: 300, 5150: 400, 5250: 5250, 9000: 5100} {
		if actual := stalls.estimateArrival(readTime * time.Millisecond); actual != expected*time.Millisecond {
			t.Errorf("the arrival of a request that is read at %d ms is %v, expected %d ms", readTime, actual, expected)
		}
	}
}
