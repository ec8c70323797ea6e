# A discarded copy passed for an old one after two gaps

**Found by** `TestDiscardedCopyDoesNotElectWithANodeThatMissedTheRestore`, which failed now and then after [the marker](k286-restore-revives-tokens.md) was added: 11 times in at most 24 runs on a busy host.

**Symptom.** After a restore, one node returned on a copy from the discarded history, and one on the backup. The two elected without the third, and served the discarded history in place of the restored one.

**Cause.** A host recorded only the latest gap. A restore now adds two, and a discarded revision below the second looked like an ancestor. Both sizes are random.
The hole was older than the marker: one restart of the restored cluster had the same effect.

**Fix.** The record lists the latest 32 gaps, on further lines that no earlier release reads. A revision inside any of them is discarded.
Omitting the second gap would have left the older hole.

**Cost.** Up to 1 kB in each record. A copy that was discarded more than 32 restarts ago still passes for an old one until it meets a current node.

**Tests.** `TestRecordShowsADiscardedCopyAfterFurtherGaps`. The first test then passed 60 of 60 runs.
