# Status advised emptying every replica of a tile after a restore

**Found by** an independent model-run test of backup and restore.

**Symptom.** The whole cluster restarted during a rolling backup. At the restore, the machines that were copied after that started 3 s late. All three replicas of a tile were refused as
`another history`, and each advised an empty directory.

**Cause.** Those copies have a [gap](k9-later-copy-after-restore.md) that the restored controller lacks. A refused node ignores its peers, so its advice assumed that it was the only one.

**Fix.** The advice and the manual permit an empty directory only if no other machine is refused.

**Not fixed.** The copies are still refused, until the restore is repeated with all machines starting together. They equal those of a later backup, and their revision may be above the
controller's, which no node can lower. `test/knownbugs/control/restart_during_backup_refuses_copies.py` shows it.

**Failed attempt.** Letting a node that returns for the first time take the restored state although it has a gap of its own. The script still failed in 6 of 6 runs.
A complete version would also accept three copies of a later backup, which have the same bytes, and so silently undo the restore of their tile.

**Test.** `TestForkedLogYieldsToTheServingOne` checks the advice.
