# A machine that was down during an upgrade from format 1 lost its tiles' writes

**Found by** an independent model-run test of upgrades, on real processes.

**Symptom.** A node was down for 70 s before its tile had an epoch. The tile was then served without any of its 25,000 keys, and all three copies of format 1 were deleted.

**Cause.** The migration took a tile's preferred node for its former owner. Since [K59](../quorums/k59-owner-cannot-report.md) the controller prefers a backup after the repair delay, and that backup seeded the tile from its own log.
The former owner then preferred no tile, and so released its log.

**Fix.** A node seeds a tile only with proof that it owned it: its log has records of the tile, the placement is still the first, or the file of the log's generation names it. It does so whichever node is preferred.
It releases its log only once each tile that may be its own has a committed epoch on this node, or a minimum epoch that shows one elsewhere.

**Rejected.** Making the controller skip such tiles. A new controller cannot tell them from those whose owner merely cannot report.

**Cost.** A tile that was never written has no such proof if both its placement and the generation change before its first epoch. It then waits for `--recreate-lost-logs`.

**Test.** `TestFormerOwnerSeedsATileThatPrefersAnotherNode`.
