package server

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// K284.
func TestFutureObservationIsRefusedAndBlocksNothing(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startClaimCluster(t).west
		write := func(offset time.Duration) httpResult {
			return west.callJSON(t, "Write", fmt.Sprintf(`{"tile": "west", "writes": [
				{"strip": "line-a", "field": "speed", "key": "train", "value": {"number": 1}, "observedAtMs": %d}]}`, time.Now().Add(offset).UnixMilli()))
		}
		// The owner may not have a backup's clock yet.
		for attempt := 0; attempt < 10 && write(time.Hour).status == http.StatusServiceUnavailable; attempt++ {
			time.Sleep(time.Second)
		}
		for _, offset := range []time.Duration{365 * 24 * time.Hour, 11 * time.Minute} {
			write(offset).checkRefusal(t, connect.CodeFailedPrecondition, "correct the writer's clock")
		}
		for _, offset := range []time.Duration{-35 * time.Second, 0, 9 * time.Minute} {
			if result := write(offset); result.status != http.StatusOK {
				t.Errorf("the answer at the offset %v is %s, expected a commit", offset, result.body)
			}
		}
		write(0).checkRefusal(t, connect.CodeFailedPrecondition, "observed later")
	})
}
