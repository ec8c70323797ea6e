package forward

import (
	"testing"
	"time"
)

func TestConvertedExpiryIsNeverLate(t *testing.T) {
	const readingTime = time.Hour
	for _, rate := range []float64{0.9, 1, 1.1} {
		// readRemoteClock returns the forwarding node's clock at a time of the owner.
		readRemoteClock := func(local time.Duration) time.Duration { return time.Minute + time.Duration(rate*float64(local)) }
		for _, delay := range []time.Duration{time.Microsecond, time.Second} {
			pairing := ClockPairing{Remote: readRemoteClock(readingTime), Local: readingTime + delay}
			for _, distance := range []time.Duration{-time.Second, 0, 200 * time.Millisecond} {
				expiry := pairing.Local + distance
				if margin := readRemoteClock(expiry) - pairing.ConvertTime(expiry); margin < 0 || margin > 2*delay+distance.Abs()/5 {
					t.Errorf("at rate %v, delay %v and distance %v the expiry is %v early", rate, delay, distance, margin)
				}
			}
		}
	}
}
