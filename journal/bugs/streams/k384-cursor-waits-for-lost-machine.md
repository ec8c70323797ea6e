# K384: a trimmed cursor waited for a machine that was declared lost

**Found by** an independent model-run test of the fix of [K315](k315-cursor-fails-although-backup-retains.md), on real processes.

**Symptom.** Every replica had evicted a cursor's changes, and one backup was dead. The stream neither went on nor failed, also after `declare-lost`.

**Cause.** The owner still asked the lost node, and took its silence for a chance that it had the changes. The manual had been changed from "is declared lost" to "is replaced" to match.

**Fix.** No read or copy of retained changes asks a node that this process or the cluster state knows as lost. The manual has its promise again.

**Test.** `TestCursorDoesNotWaitForABackupThatIsDeclaredLost`.
