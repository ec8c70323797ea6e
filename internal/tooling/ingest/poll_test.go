package ingest

import (
	"errors"
	"strings"
	"testing"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
)

func TestOnlyCurrentResponsesCountTowardsDeletion(t *testing.T) {
	// Each character is the result of one second: e is a current response that omits the vehicle, and x a failed fetch.
	// The response o is older than MaxAge, r is older than the previous ones, and f is frozen at the start.
	for results, isExpectedToLeave := range map[string]bool{
		"eeeeeeee":         true,
		"eeeeeee":          false,
		"xxxxxxxxxxe":      false,
		"exxxxxxxxxxe":     false,
		"oooooooooooo":     false,
		"ooooooooooe":      false,
		"errrrrrrrrrr":     false,
		"ffffffffffff":     false,
		"exexexexexexexex": false,
		"exexexexexexexe":  true,
	} {
		ingester := New(nil, Options{Sources: []Source{"feed"}, Interval: time.Second, MaxAge: 6 * time.Second})
		v, start := ingester.getVehicle("train"), time.Unix(1_600_000_000, 0)
		for index, kind := range results {
			now := start.Add(time.Duration(index) * time.Second)
			timestamps := map[rune]time.Time{'e': now, 'o': now.Add(-time.Hour), 'r': start.Add(-time.Second), 'f': start}
			result := fetchResult{err: errors.New("unavailable")}
			if timestamp, hasResponse := timestamps[kind]; hasResponse {
				result = fetchResult{feed: &realtime.FeedMessage{Header: &realtime.FeedHeader{Timestamp: new(uint64(timestamp.Unix()))}}}
			}
			ingester.recordResult(result, now)
			if ingester.hasLeft(v) && strings.Count(results[:index+1], "e") < 8 {
				t.Errorf("the vehicle has left after %q, expected 8 current responses first", results[:index+1])
			}
		}
		if ingester.hasLeft(v) != isExpectedToLeave {
			t.Errorf("hasLeft is %v after %q, expected %v", !isExpectedToLeave, results, isExpectedToLeave)
		}
	}
}
