# K9: the logs of a directory that was not restored undid the restore

**Found by** an independent model-run test of backup and restore.

**Symptom.** A stopped cluster's backup was restored, but a machine with a replica of the cluster state kept its later directory. Its logs and topology won, a restored tile was deleted again, and `sheaf status --wait` passed.

**Cause.** Its logs descend from the restored ones, and an election adopted them as those of the last copy of a rolling backup.

**Fix.** The two cases differ in the earlier copies. A rolling backup restarts each node before it stops the next, so the second copy lists a later process of the first node. Copies from one stop do not.

- An election waits if two voters are from one stop, the third lists later processes of all three, and both lack the fences of those elections. That takes two old disks, so no fault of the model causes it.
  The earlier copy may list an earlier process of the other, since it may have been down during that one's restart.
- A node with a replica of the cluster state withholds a later topology for as long as both other replicas lack a gap that they had confirmed.

Every directory stays intact, and the status names the node. The operator restores it too, or keeps its data with `--trust-local-disk`.

**Failed attempts.**

- Refusing the directory once both other voters lack the gap. A revision can commit before a second voter has stored the gap, and a peer's last known revision can be old. Seed 7310613 stopped healthy nodes.
- Not requiring that the later node has restarted. A rolling backup that did not wait between two stops was refused.
- Waiting whenever two voters are rolled back, for the first row below. Right restores from a rolling backup waited (`TestLastCopyOfARollingBackupIsAdopted`). The script still lost its tile, because a topology spreads without an election.
- Counting an excluded replica as the second copy, for the second row. The tile waited if all three started together, but c still won if a started last. It also waited in the row's right execution, which P8 covers
  (`TestOldCopyBesideAnExcludedReplicaIsNoRestore`), and the status advised a restore that would lose acknowledged writes.

**No fix.** A later directory c still wins if the three disks are also those of a right execution:

| Restore | Execution with the same disks, in which c must win |
|---|---|
| a and b are from a rolling backup. | The same backup, with a long pause before c is copied. |
| The header on c has excluded a, because a stopped first. | a has been down since its copy, and b returns with an old one, which is the one disk fault. c then holds the only copy of acknowledged writes. |

A stop that interrupts an election can leave the copies of the first row too. A later topology would set that row's two executions apart, since a rolling backup must include no apply, but only for the cluster state's log.
In the second row the cluster state can show that a has run since. The tiles' elections do not use that, since b and c elect without a if it starts later.
The backup stays intact. `test/knownbugs/upgrade/later_directory_undoes_restore.py` shows the first row.

**Model check.** A bounded model of three replicas lets the later directory win without this fix. It also showed that the first version missed copies with different epochs, and it reaches the second row.
With 2 elections, a restart and no exclusion after the backup, no discarded write returns (exhaustive, 75,000 states). No write from after the restore is lost in 200,000 random schedules of 12 elections and 6 restarts.

**Cost.** Two machines that are deliberately restored beside a surviving third, after all have stopped, need `--trust-local-disk` on its nodes.

**Tests.** Those in `later_copy_test.go`.
