# K211: an old copy of the same history counted as another

**Found by** the randomized simulator, in about one of 20,000 seeds. No seed was kept, and [76,000 later runs](../../measurements/fresh-seeds.md) did not repeat it. A model derived the sequence below from the code.
It has the reported trigger and message, but nothing proves that the lost seeds took the same path.

**Symptom.** One of two machines was wiped just after the creation, and the other later returned on an old copy. The tile waited as "of another history" until that copy was wiped. No write was lost.

**Cause.** After the wipe of b, a appends the header of epoch 2, and is copied before the fsync. A power loss drops that append. Both have now restarted, so the next epoch is the log's first branch, with epoch 1 as its root.
The copy has an epoch above that root and no branch, which `contradictsRoot` takes for a history that a restore under stored formats 2 to 4 has begun. With two machines, no third replica outvotes it.

**Not fixed.** The copy's epoch has no records, so it could be ignored if its parent were known to be the root epoch. A header names its ancestors only by their numbers, which both histories of such a restore use.
A restored history with acknowledged writes in its own epoch of that number, followed by an idle one, has the same header, and would lose those writes silently. No log records under which format it was created.
The wait keeps both directories, and its message names the remedy.

**Test.** `copy_with_unsynced_epoch` in `test/knownbugs` is expected to fail.
