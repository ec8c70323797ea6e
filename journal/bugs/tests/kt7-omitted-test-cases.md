# KT7: two tests omitted a failing seed and the default setting

**Found by** an independent model-run review of the tests.

**Symptom.** The storm test on capped links omitted seed 4, which [had missed its target](../../decisions/watch-cost.md).
The test of wide strips on slow links ran only without shortcuts, which are on by default.

**Cause.** The first listed only seeds 6, 1 and 3. The second set `DisableShortcuts`.

**Fix.** The first also runs seeds 2 and 4, and the second both settings. They pass with unchanged limits.
The storm's targets do not cover the [writes that fail just after a heal](../agreement/k92-refusals-after-heal.md).

**Cost.** None in the product.

**Tests.** `TestDefaultPolicyRepairsOverlapsAcrossTheCut` and `TestWatchKeepsAgreeingWhenTheRoundTripNearsItsTimeout`.
