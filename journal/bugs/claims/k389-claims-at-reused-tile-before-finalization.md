# K389, K390: claims at a tile that was added again below cluster version 7 commit twice

**Found by** an independent model-run test of the fix of [K385](k385-refused-claim-commits-after-rollback.md), on real processes. 0971154d has neither bug.

**K389.** A claim committed at version 6, and the next owner refused its retry with an age above the request's. A caller that saw only that refusal sent it again under the advised ID, over a later claim.
After a finalization that hit 12 of 12 keys in 4 of 4 runs; without one, the IDs with an advised stamp in 4 of 6 runs. Before the bound of [K346](k346-routes-lost-with-their-tile.md) rose by 10 minutes, it hit only the latter.

**K390.** An ID from before the reuse was refused at version 6. After a rollback, 0971154d committed a duplicate of that attempt, on 3 of 3 keys in 2 of 2 runs.

**Cause**, from the code. Version 6 logs neither routes nor refusals, and each owner computes its own bound. The age counts from the reuse, although a claim without a route may have committed since.

**Still open.** No fix was tried. The higher bound stays, since without it any fast clock repeats a claim at every version. Refusing a tile's reuse beside an exclusive field below version 7 might end both, and K388.

**Tests.** `refused_claim_commits_after_rollback.py` is expected to fail with `--finalize` and with `--early-ids`.
