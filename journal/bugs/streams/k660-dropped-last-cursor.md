# K660: dropping the last cursor lets `--from-now` skip changes

**Found by** an independent model-run test of K590's fix, on real processes. ee58b97b has it too. It is open, and no fix was tried.

**Symptom.** A consumer's only tile was replaced, and the new one acknowledged a write. A run with `--from-now --allow-gaps --drop-cursor` was stopped before it reached a node. The next exited with 0, and printed neither the write nor a gap.

**Cause.** `cursorFile.load` saves the file without cursors before it connects, so the next run counts as a first one.

**To try.** Save the file only with the first new cursor.

**Test.** `changes_skips_after_dropped_last_cursor.py` is expected to fail.
