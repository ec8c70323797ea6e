# A reused overlap name agreed on a lower version after restarts

**Found by** an independent model-run test, on real processes.

**Symptom.** After five restarts of the whole cluster, an overlap was removed while its coordinator was down. Added again with another coordinator, it was AGREED at a lower version.

**Cause.** For a tile that had not reported to it, the controller assumed fewer than 4,096 epochs in all. The fix of K9 skipped 1,024 at each restart.

**Fix.** The cluster state records the highest reported owner epoch, in steps of 256, and the margin is added to that. A restart skips 256 epochs.

That missed [restarts without a controller](k105-versions-beyond-margin.md).

**Cost.** At most one revision for each 256 epochs.

**Test.** `TestVersionsOfARemovedOverlapAreRetiredAfterManyRestarts`.
