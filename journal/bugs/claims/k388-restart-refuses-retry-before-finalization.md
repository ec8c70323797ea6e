# K388: before the finalization, the retry of a committed claim is refused

**Found by** an independent model-run test of the fix of [K380](k380-expired-claim-commits.md), on real processes.

**Symptom.** At cluster version 6, a tile was added again, forwarded claims and changed its owner. All 60 retries got `out_of_range`, marked as refused. 0971154d answers them. No claim committed twice.

**Cause**, from the code. No route is logged below version 7, and a restarted owner derives its bound from its own start of the retry window. The first fix of K346 introduced that bound.

**Fix.** That of [K389 and K390](k389-claims-at-reused-tile-before-finalization.md): below version 7 the tile forwards every retry, as 0971154d does.

**Test.** `refused_claim_commits_after_rollback.py --retries` in `test/knownbugs/fixed_cases.txt`.
