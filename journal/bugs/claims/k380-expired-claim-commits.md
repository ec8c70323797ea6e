# K380: a claim that was refused as expired committed in another attempt

**Found by** an independent model-run test of the fix of [K346](k346-routes-lost-with-their-tile.md), on real processes.

**Symptom.** At a tile that was added again, 49 of 200 IDs with exactly the advised stamp were refused as expired. A hedged attempt then committed 26 of them.

**Cause.** The bound was computed from two clocks at each call, and their rounding moved it by 1 ms. No log held the refusal either. The end of the retry window, or an owner with another clock, admitted a duplicate of a claim that its client had sent again under a new ID.

**Fix.**

- An owner's bound never falls, and rises only when its wall clock gains over a second. The advice is the highest of all the bounds that the ID has failed.
- Before the refusal of an ID with a timestamp, the tile commits that stamp to a shared route that no deciding tile recognizes. Every later owner refuses the ID until 10 minutes after the last such refusal.
- A library that can hedge gets an unknown outcome, with the advice, for the expiry of a forwarded claim or of an ID without a timestamp. Other expiries rest on the logged watermark, and keep their mark.

**Rejected.** Dropping the mark of every `out_of_range` would keep those libraries from ever sending a request again under a new ID.

**Cost.** Such a refusal takes a commit instead of a confirmation. No encoding changes.

**Not covered.** Below cluster version 7 no routes are logged, as in K255; see [K385](k385-refused-claim-commits-after-rollback.md). For a duplicate after the window, see [K423 and K424](k423-refusal-ends-with-its-record.md).

**Tests.** `TestBoundOfARemovedLogFollowsOnlyAForwardStepOfTheWallClock`, `TestDuplicateOfARenewedClaimIsRefusedAfterTheRetryWindowAndAMove`, `TestExpiryThatAHedgedAttemptMayPassHasAdviceAndAnUnknownOutcome`.
