package arrival

import (
	"testing"
	"time"
)

func TestRequestCountsTheLongestPauseOfItsWait(t *testing.T) {
	var pauses ReadPauses
	origin := time.Now()
	for _, step := range []struct{ arrivalMs, readMs, expectedAgeMs int64 }{
		{0, 3000, 3000}, // the first request
		{0, 3010, 3000},
		{2900, 3020, 100},
		{3000, 4020, 1000},
		{3000, 4500, 1000},
		{3900, 4600, 480}, // a later, shorter pause
		{4550, 4700, 100},
		{9000, 9005, 5}, // an idle stream
	} {
		now := origin.Add(time.Duration(step.readMs) * time.Millisecond)
		if age := now.Sub(pauses.RecordRead(origin.Add(time.Duration(step.arrivalMs)*time.Millisecond), now)); age != time.Duration(step.expectedAgeMs)*time.Millisecond {
			t.Errorf("the request that is read at %d ms has the age %v, expected %d ms", step.readMs, age, step.expectedAgeMs)
		}
	}
}
