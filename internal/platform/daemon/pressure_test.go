package daemon

import "testing"

func TestBusyShareNeedsTwoConsecutiveReadings(t *testing.T) {
	var meter pressureMeter
	for _, step := range []struct {
		reading  coreTimes
		expected float64
	}{
		{coreTimes{busy: 100, idle: 900}, 0}, {coreTimes{busy: 103, idle: 901}, 0.75}, {coreTimes{busy: 103, idle: 901}, 0}, {coreTimes{busy: 104, idle: 900}, 1},
		{coreTimes{}, 0}, {coreTimes{busy: 200, idle: 901}, 0}, {coreTimes{busy: 201, idle: 904}, 0.25},
	} {
		if share := meter.computeBusyShare(step.reading); share != step.expected {
			t.Fatalf("after %+v the busy share is %v", step, share)
		}
	}
	if times := readCoreTimes(); times.busy <= 0 {
		t.Errorf("the kernel's times are %+v, expected busy cores", times)
	}
}
