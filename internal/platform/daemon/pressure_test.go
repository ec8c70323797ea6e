package daemon

import "testing"

func TestBusyShareNeedsTwoConsecutiveReadings(t *testing.T) {
	var meter pressureMeter
	for _, step := range []struct {
		reading  coreTimes
		expected float64
	}{
		{coreTimes{100, 900}, 0}, {coreTimes{103, 901}, 0.75}, {coreTimes{103, 901}, 0}, {coreTimes{104, 900}, 1},
		{coreTimes{}, 0}, {coreTimes{200, 901}, 0}, {coreTimes{201, 904}, 0.25},
	} {
		if share := meter.computeBusyShare(step.reading); share != step.expected {
			t.Fatalf("after %+v the busy share is %v", step, share)
		}
	}
	if times := readCoreTimes(); times.busy <= 0 {
		t.Errorf("the kernel's times are %+v, expected busy cores", times)
	}
}
