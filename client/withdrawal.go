package client

// A proxy may deliver a write twice. If the second copy fails its precondition, the first may still be in transit, and
// commit once the key matches. The client therefore withdraws the write: it sends the same sequence without writes.
// If that commits or is aborted, no copy can commit. If it gets already_exists, a copy has, and a retry fetches the results.
// A forwarded claim needs no withdrawal, since its deciding tile commits the refusal. A merged request is withdrawn to learn its
// outcome; see separateMembers.

import "connectrpc.com/connect"

// withdrawal holds what a request had before it became its own withdrawal.
type withdrawal struct {
	body    []byte
	refusal error
}

// advanceWithdrawal takes the error of an attempt, after recordFailure if it is not nil.
// needsAttempt reports that the request must be sent again with its sequence, and isWithdrawn that it is refused for good.
func (r *writeRequest) advanceWithdrawal(err error) (needsAttempt, isWithdrawn bool) {
	code := connect.CodeOf(err)
	switch {
	case r.withdrawal == nil:
		if !r.wasProxied || !r.hasPrecondition || code != connect.CodeFailedPrecondition || isTransient(err) || isForwardedClaim(err) {
			return false, false
		}
		r.beginWithdrawal(err)
	case r.members != nil && code == connect.CodeAborted && connect.IsWireError(err):
		r.cancelWithdrawal() // The retry round separates the members.
		return true, false
	case err == nil || code == connect.CodeAborted && connect.IsWireError(err):
		r.lastError, r.mayHaveCommitted = r.withdrawal.refusal, false
		return false, true
	case code == connect.CodeAlreadyExists:
		if r.cancelWithdrawal(); r.members != nil {
			r.fenceError = err // Another refusal is final.
		}
	default:
		return false, false
	}
	r.mayHaveCommitted, r.hasUnrefusedAttempt = true, true
	return true, false
}

func (r *writeRequest) beginWithdrawal(refusal error) {
	r.withdrawal, r.body = &withdrawal{r.body, refusal}, r.newFence(r.writer.exclusiveStrip).body
}

func (r *writeRequest) cancelWithdrawal() {
	if r.withdrawal != nil {
		r.body, r.withdrawal = r.withdrawal.body, nil
	}
}
