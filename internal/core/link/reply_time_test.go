package link

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

func TestLateRepliesInFlightTogetherCountOnce(t *testing.T) {
	clock := &timer.Clock{}
	peer := New(0, clock, nil, 0).GetPeer(1)
	runExchanges := func(exchangeCount, inFlightCount int, roundTrip time.Duration) (timeout time.Duration) {
		for range exchangeCount {
			clock.Now += roundTrip
			for range inFlightCount {
				peer.RecordReply(clock.Now - roundTrip)
			}
		}
		return peer.RoundTrip.GetTimeout(0)
	}
	runExchanges(50, 1, 3*time.Millisecond)
	if timeout := runExchanges(1, 12, 500*time.Millisecond); timeout > 15*time.Millisecond {
		t.Errorf("timeout after 12 replies to one pause is %v, expected at most 15ms", timeout)
	}
	if timeout := runExchanges(5, 12, 80*time.Millisecond); timeout < 80*time.Millisecond {
		t.Errorf("timeout after five round trips of 80 ms is %v, expected at least 80ms", timeout)
	}
}
