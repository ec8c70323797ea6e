# K60: a cluster restored from a rolling backup had no working controller

**Found by** a model acting as a tester, on real processes.

**Symptom.** After a restore from copies that were taken one machine at a time, the cluster never regained redundancy or accepted an `apply`, and said nothing.

**Cause.** Some copies held a later revision than the cluster state's log. It spread to the controller's node, and the controller proposed only while the two were equal.

**Fix.** The first revision after a restart of the whole cluster [follows a gap](k9-later-copy-after-restore.md), and continues from the latest state that the controller's node has.
A node that starts later with a revision inside the gap takes the whole state, once. The manual has a procedure for backup and restore.

**Not fixed.** A tile that moved between the copies may be in none of them, and then waits.

**No fix** for copies from before and after a restart of the whole cluster, if the later ones start once the earlier have a controller. Both histories then have their own gap from one revision.
The late nodes' disks are those of machines that were put on a [discarded copy](k9-later-copy-after-restore.md) by mistake, whose writes must not return. They are refused with every directory intact, and the status names the remedy.
`restart_during_backup_refuses_copies.py` is expected to fail.

**Cost.** A node that starts late is refused if its copy has a later topology than the others.

**Test.** `TestCopiesOfOneMachineAtATimeRestoreTheCluster` and `TestBackupAndRestore`.
