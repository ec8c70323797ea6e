# K387: the archiver skips what only a paused backup retains

**Found by** an independent model-run test of the fix of [K315](k315-cursor-fails-although-backup-retains.md), on real processes.

**Symptom.** The only retaining backup was paused for 6 s as the archiver started. The changes table had 225 kB instead of 2.36 MB. With a cursor the archiver logged `gap_trimmed`, and without one no warning.

**Cause**, from the code. The archiver always sets `allowGaps`, so the wait for a silent replica never applies to it.

**Still open.** No fix was tried. A longer wait must not cost the later changes, and depends on [K386](k386-stream-waits-beyond-retention.md).

**Test.** `archiver_skips_paused_backup.py` is expected to fail.
