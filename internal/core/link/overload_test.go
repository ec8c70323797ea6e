package link

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// K460, K490
func TestOnlyAStandingQueueLengthensTheTimeouts(t *testing.T) {
	const lag = time.Second
	for name, test := range map[string]struct{ reportInterval, expected time.Duration }{
		"standing queue":  {10 * time.Millisecond, lagTimeoutFactor * lag},
		"repeated pauses": {lag + 50*time.Millisecond, initialTimeout},
	} {
		l := &Link{clock: new(timer.Clock)}
		for l.clock.Now < 3*lag {
			l.clock.Now += test.reportInterval
			l.RecordLag(lag)
		}
		roundTrip := l.NewRoundTrip()
		if actual := roundTrip.GetTimeout(0); actual != test.expected {
			t.Errorf("%s: the timeout is %v, expected %v", name, actual, test.expected)
		}
	}
}
