# K306: a recurring key keeps purged cells in memory

**Found by** an independent model-run test of data volumes.

**Symptom.** With `--purge-delay 3s` and no live key, a node's cells rose from 24,672 to 67,748 in a minute.

**Cause.** The sweep stopped at the first removable cell that a view could still read, and assumed that those behind it had changed later.
A key that was purged again kept its position, so one such key was always ahead.

**Fix.** A cell that has changed since it was queued moves to the end. The same run now goes from 10,384 to 11,912 cells. The flag fits into the cell's padding.

**Test.** `TestKeyThatIsPurgedAgainBlocksNoRemoval`.
