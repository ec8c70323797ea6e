# K427: after a takeover, the age of an expiry permitted a new ID for a committed claim

**Found by** an independent model-run test on real processes. 0971154d has it too.

**Symptom.** One of the two deciding tiles had a reused name. The successor refused the duplicate of a committed claim with an age above the claim's, so a caller behind a proxy sent it again under a new ID.

**Cause.** The stamp was outside the successor's range. That check precedes the takeover's, and gave the age of the successor's own table.

**Fix.** The age of a forwarded claim's expiry never exceeds that of the owner epoch. For a stamp above the tile's range it is 0, since a later deciding tile may admit a duplicate.

**Cost.** Behind a browser or proxy, a claim with a stamp above the deciding tile's range has an unknown outcome.

**Test.** `TestRetryCommitsOnceAcrossAChangeOfTheDecidingTile`.
