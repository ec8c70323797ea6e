# A one-way failure was tested at only one phase of the rounds

**Found by** CI: `TestOneWayFailureMovesBothDirections` passed with the planted bug `one-way-link-is-not-bypassed`.

**Cause.** The test cut one direction at one instant. The timing of the rounds had changed, and at that instant they left the link after 4 ms with or without the receiver's request.

**Fix.** The test keeps that case and its limit of 250 ms, and adds five phases of the direction from s0 to s1. Four of them detect the planted bug.

**Not fixed.** The test's limit does not hold at every phase between s1 and s2, and is exceeded more often than before. The cause of the increase was not isolated.
The simulated time until the last lost datagram of a round, for six directions at 20 phases each:

| Code | Cases above 250 ms | Longest |
|---|---|---|
| 5b7b50f2 | 6 of 120 | 299 ms |
| dbb32a2e | 13 of 120 | 316 ms |
| dbb32a2e with the planted bug | 54 of 120 | 772 ms |

**Test.** `go run ./tools/mutate -checks scenarios one-way-link-is-not-bypassed`.
