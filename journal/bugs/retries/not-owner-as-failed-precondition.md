# A Go write that missed the owner looked like a failed precondition

**Found by** `sheaf verify` on a saturated host, in its first run with the Go client.

**Symptom.** Two writes without any precondition ended with the code `failed_precondition`, which tells a caller that another write has changed the key.

**Cause.** A node that knows another owner refuses with that code. The client returned it if that attempt was the last before `RetryTimeout`.

**Fix.** Such a write ends with `unavailable`. The TypeScript client lets nodes forward, and so never gets that refusal.

**Cost.** None is known.

**Test.** `TestWriteThatEndsAtAnotherNodeIsNoFailedPrecondition`.
