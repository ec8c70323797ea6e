package quorum

import (
	"testing"
	"time"
)

func TestLeaseEndsBeforeASuccessorServesDespiteClockSlew(t *testing.T) {
	const now, failureTimeout = time.Hour, 150 * time.Millisecond
	for _, extension := range []time.Duration{0, time.Millisecond, failureTimeout / 3} {
		leaseOnSlowClock := ComputeLease(now+extension, now, failureTimeout) * 10 / 9
		waitOnFastClock := (ComputeLeaseExpiry(now+extension, failureTimeout) - now) * 10 / 11
		if leaseOnSlowClock <= 0 || leaseOnSlowClock > waitOnFastClock {
			t.Errorf("extension %v: the lease lasts %v, expected a positive duration up to %v", extension, leaseOnSlowClock, waitOnFastClock)
		}
	}
}

func TestCandidateWaitsForTheLatestLeaseOfAnyVoter(t *testing.T) {
	b := makeBallot(parseHeader(5, "A B C"), "A B C", 0)
	b.Votes[0].ReceivedAt = 900
	b.Votes[1].ReceivedAt, b.Votes[1].LeaseWait = 100, 50
	b.Votes[2].ReceivedAt, b.Votes[2].LeaseWait = 120, 10
	if actual := b.GetLatestLeaseExpiry(); actual != 150 {
		t.Errorf("the latest lease expires at %d, expected 150", actual)
	}
}
