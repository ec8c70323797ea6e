package bootclock_test

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
)

type manualClocks struct{ monotonic, raw time.Duration }

func (c *manualClocks) ReadRuntimeClocks() (monotonic, wall time.Duration) { return c.monotonic, 0 }
func (c *manualClocks) ReadRawClock() time.Duration                        { return c.raw }

func TestSlewMeterAddsGainsAndIgnoresNoise(t *testing.T) {
	for name, test := range map[string]struct {
		changes  []time.Duration
		expected time.Duration
	}{
		"fast":           {[]time.Duration{8 * time.Millisecond}, 8 * time.Second},
		"slightly fast":  {[]time.Duration{50 * time.Microsecond}, 50 * time.Millisecond},
		"slow":           {[]time.Duration{-8 * time.Millisecond}, 0},
		"slow then fast": {[]time.Duration{-8 * time.Millisecond, 8 * time.Millisecond}, 4 * time.Second},
		"noise":          {[]time.Duration{90 * time.Microsecond, -90 * time.Microsecond}, 0},
	} {
		clocks := &manualClocks{raw: time.Hour}
		meter := bootclock.NewSlewMeter(clocks)
		var actual time.Duration
		for index := range 1000 {
			clocks.raw += 100 * time.Millisecond
			clocks.monotonic += 100*time.Millisecond + test.changes[index%len(test.changes)]
			actual = meter.Measure()
		}
		if actual != test.expected {
			t.Errorf("%s: the gain is %v, expected %v", name, actual, test.expected)
		}
	}
}
