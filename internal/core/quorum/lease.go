package quorum

import "time"

// A voter that answers an owner at grantedAt promises that no successor serves before grantedAt plus the failure timeout.
// The owner counts a shorter lease from the time at which it sent its request, so no two clocks are ever compared:
//
//	owner   |-- request --|------------ lease ------------|
//	voter                 grantedAt ------- failureTimeout -------| a successor may serve

// ComputeLeaseExpiry returns the time, on the voter's clock, from which a successor may serve.
func ComputeLeaseExpiry(grantedAt, failureTimeout time.Duration) time.Duration {
	return grantedAt + failureTimeout
}

// ComputeLease returns the duration of the lease that a voter grants at now. The fifth that it withholds allows for a
// slew of 10% on each clock.
func ComputeLease(grantedAt, now, failureTimeout time.Duration) time.Duration {
	return (ComputeLeaseExpiry(grantedAt, failureTimeout) - now) * 4 / 5
}

// GetLatestLeaseExpiry returns the time, on the candidate's clock, until which an earlier owner may hold a lease that one
// of the voters knows of, or 0.
func (b *Ballot) GetLatestLeaseExpiry() (expiry time.Duration) {
	for _, v := range b.Votes {
		if v.LeaseWait > 0 {
			expiry = max(expiry, v.ReceivedAt+v.LeaseWait)
		}
	}
	return expiry
}
