# K385: a refused claim committed on the previous release

**Found by** an independent model-run test of the fix of [K380](k380-expired-claim-commits.md), on real processes.

**Symptom.** At cluster version 6, a tile that was added again refused each new ID once. After a failover or rollback to 0971154d, duplicates of those attempts took 20 of 20 keys back from their later holder.

**Cause.** The fix of [K346](k346-routes-lost-with-their-tile.md) had raised the bound by 10 minutes at every cluster version. Only version 7 logs such a refusal, and the previous release has no such bound.

**Fix.** Below version 7 a tile expires no ID for a claim; see [K389 and K390](k389-claims-at-reused-tile-before-finalization.md). A first fix only omitted the 10 minutes there, which left those two.

**Test.** `refused_claim_commits_after_rollback.py` in `test/knownbugs/fixed_cases.txt`.
