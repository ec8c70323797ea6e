package producer

import (
	"fmt"
	"testing"
	"time"
)

// K380.
func TestBoundOfARemovedLogFollowsOnlyAForwardStepOfTheWallClock(t *testing.T) {
	const startMicroseconds = 1_767_225_600_000_370
	table := NewTable(Limits{Retention: 10 * time.Minute, MaxCount: 16})
	table.SucceedRemovedTile(1, 0)
	advice := table.FindRemovedLogExpiry("@1:first", 0, 0, startMicroseconds).MinIssueTime
	isExpired := func(issueTime uint64, now, step time.Duration) bool {
		wallClock := uint64(startMicroseconds + (now + step).Microseconds())
		return table.FindRemovedLogExpiry(fmt.Sprintf("@%d:renewed", issueTime), now, 0, wallClock) != Expiry{}
	}
	for now := time.Duration(0); now < 3*time.Millisecond; now += 130 * time.Microsecond {
		if isExpired(advice, now, 0) || !isExpired(advice-1, now, 0) || !isExpired(advice-1, now, -time.Hour) {
			t.Fatalf("at %v, %d is not the lowest accepted issue time", now, advice)
		}
	}
	if !isExpired(advice, time.Second, time.Hour) {
		t.Error("the bound has not followed a forward step of the wall clock")
	}
}
