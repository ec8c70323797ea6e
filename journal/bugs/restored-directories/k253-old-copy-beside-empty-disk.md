# K253: an old copy beside an empty disk lost writes silently

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** Two replicas acknowledged 20 writes while the third was down. One returned empty and one on an old copy. All 20 were gone, and `status --wait` passed.

**Cause.** The wait after two lost disks compares disk IDs, which a copy kept.

**Fix.** A [copy draws a new ID](k286-restore-revives-tokens.md), so the tile waits for `accept-data-loss`. So does a tile whose three replicas are copies, unless the cluster state was restored too.

**No fix.** An image that neither its marker nor its host's record shows is the disk of a replica that has merely been down.

**Not fixed.** During an upgrade, a candidate on 6f7d712 has no such wait, and two empty nodes grant its fence. Neither knows then that the other is empty.
Withholding that fence would also delay the repair of one wiped disk, and was not tried. `previous_release_elects_beside_two_wipes.py` shows it.

**Cost.** Two of a tile's directories that are moved between file systems together, with their markers, need the acceptance.

**Tests.** `TestCopyBesideAnEmptyDiskWaitsForTheOperator` and `TestCopiesOfOneTileInACurrentClusterWaitForTheOperator`.
