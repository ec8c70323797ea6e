# K389, K390: claims at a tile that was added again below cluster version 7 commit twice

**Found by** an independent model-run test of the fix of [K385](k385-refused-claim-commits-after-rollback.md), on real processes. 0971154d has neither bug.

**K389.** A claim committed at version 6, and the next owner refused its retry with an age above the request's. A caller that saw only that refusal sent it again under the advised ID, over a later claim.
After a finalization that hit 12 of 12 keys in 4 of 4 runs; without one, the IDs with an advised stamp in 4 of 6 runs. Before the bound of [K346](k346-routes-lost-with-their-tile.md) rose by 10 minutes, it hit only the latter.

**K390.** An ID from before the reuse was refused at version 6. After a rollback, 0971154d committed a duplicate of that attempt, on 3 of 3 keys in 2 of 2 runs.

**Cause**, from the code. Version 6 logs neither routes nor refusals, and each owner computes its own bound. The age counts from the reuse, although a claim without a route may have committed since.

**Fix.** The bound is deleted below version 7, where the tile forwards every claim as 0971154d does. A retry window that began before the process saw the finalization
has no bound either. Instead, [`apply` refuses](../../decisions/applies-before-finalization.md) to reuse a tile's name beside an exclusive field until then.

A process that starts after the finalization, before the window's end is logged, cannot tell when the tile was added, and applies the bound. It answers the retry of
an earlier claim with `out_of_range`, as the manual permits. Its age counts from the start of that process, so it permits no new ID for that claim.

**Cost.** A tile that 0971154d has added again is protected no better than by that release (K255).

**Tests.** `refused_claim_commits_after_rollback.py` with `--finalize` and with `--early-ids`, in `test/knownbugs/fixed_cases.txt`. It now makes its applies with 0971154d,
since this release refuses them. With that order, and without the fix, 20 of 20 keys lost their later holder in both.
