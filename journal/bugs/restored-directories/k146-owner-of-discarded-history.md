# K146: an owner that ran on through a restore replaced the restored logs

**Found by** a model's reading of the code, and then shown in the simulator and on real processes.

**Symptom.** A tile's replicas restarted together 34 times after a backup. Its owner was paused while the others were restored, although a restore must stop every node.
When it resumed, 30 of 30 writes that the restored tile had acknowledged were lost. With 3 restarts none were.

**Cause.** A full header has [dropped its oldest branches](missed-restart-taken-for-fork.md). It was assumed to descend from any older one if its process had known an owner, which also holds for a deposed owner.
That owner's appends without a header also raised the fence, which [counts as evidence](k97-interrupted-return.md) too.

**Fix.** Neither an owner nor a second replica, which that owner may have filled, is evidence of descent. A replica that is over 31 × 256 epochs behind asks for an append's header before it raises its fence.

The other uses of `hasHadOwner` lost nothing in 60 simulated variants, with restarts, a wipe, a later copy and `--trust-local-disk`. A deposed owner can only disable that flag, so the tile waits.

**Failed attempts.** Trusting the owner only against a replica that has known none, and not trusting it while appends still raised the fence. Both lost the writes.

**Cost.** A voter's old copy from before the last 32 restarts of all voters no longer rejoins by itself. It reports `another history` until it is emptied, and the tile waits for that if all replicas start together.
Restored nodes that start beside such an owner refuse their directories until it is stopped and they are restarted, as they already did after fewer restarts.

**Model check.** With lists of 2 branches, a bounded model loses a write if either half of the fix is missing. With both, an exhaustive search of two elections and one write after such a restore finds no loss.

**Tests.** `TestOwnerOfADiscardedHistoryReplacesNoLog` and `TestCopyFromBeforeAllListedBranchesNeedsAWipe`. The latter replaces the oldest copy in `TestCopyFromBeforeManyRestartsRejoins`.
The cost is listed as [K160](k160-old-copy-stops-its-tiles.md).
