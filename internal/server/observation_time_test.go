package server

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestFutureObservationBlocksNoCurrentOne(t *testing.T) {
	const year = 365 * 24 * time.Hour
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startClaimCluster(t).west
		for key, test := range map[string]struct {
			storedOffset, nextOffset time.Duration
			isAccepted               bool
		}{
			"first writer is a year ahead":     {year, 0, true},
			"first writer is 2 minutes ahead":  {2 * time.Minute, -time.Second, true},
			"first writer is within the skew":  {50 * time.Second, 0, false},
			"second reading is old":            {year, -time.Hour, false},
			"owner's clock is an hour behind":  {time.Hour, time.Hour - time.Second, false},
			"owner's clock is a minute behind": {61 * time.Second, 40 * time.Second, false},
		} {
			write := func(offset time.Duration) httpResult {
				return west.callJSON(t, "Write", fmt.Sprintf(`{"tile": "west", "writes": [
					{"strip": "line-a", "field": "speed", "key": %q, "value": {"number": 1}, "observedAtMs": %d}]}`, key, time.Now().Add(offset).UnixMilli()))
			}
			first, second := write(test.storedOffset), write(test.nextOffset)
			if first.status != http.StatusOK || (second.status == http.StatusOK) != test.isAccepted {
				t.Errorf("%s: the answers are %s and %s, expected that the second is accepted: %t", key, first.body, second.body, test.isAccepted)
			} else if !test.isAccepted {
				second.checkRefusal(t, connect.CodeFailedPrecondition, "observed later")
			}
		}
	})
}
