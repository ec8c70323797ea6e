# One directory that was not restored undid the restore

**Found by** an independent model-run test of backup and restore.

**Symptom.** A cluster was restored to undo the removal of a tile, but one machine kept its later directory. The others took its cluster state and deleted the
tile again, and `sheaf status --wait` succeeded.

**Cause.** The restored state was an ancestor of the later one, which therefore spread before a controller had forked the history. The controller
then continued from it, as it must after a [rolling backup](k60-restore-from-rolling-backup.md).

**Fix.** A node that no controller has confirmed withholds its state for 5 s from a peer that lacks both a gap and a topology. The restored controller's
gap comes first, and the node is refused. If a later topology spreads all the same, the controller does not continue from it. It confirms no node and
reports `blocked`, until the cluster is restored again or its node runs with `--trust-local-disk`.

**Rejected.** Withholding the state until a controller confirms it. A peer that has merely been down may be needed to elect that controller.

A later directory's [logs](k9-later-directory-at-restore.md) need another check.

**No fix (K9).** Writes are lost if clients start before the restored cluster has a controller, and a later state that has removed their tile then spreads.
`test/knownbugs/control/later_state_reaches_restored_tile.py` shows it. Let a, b and c hold the tile at revision r, and let x hold a state with a gap after r and without the tile. No other node runs.

| Execution | Required |
|---|---|
| 1. a, b and c were restored, and x was not. | They keep the tile (P1) and serve it without a controller (P8). |
| 2. a, b and c were down while the others restarted and removed the tile. Nothing was restored. | They stop serving it, since its writes vanish. |

x can have stopped before any replica confirmed the removal, so all four disks and all messages are the same. Any rule breaks one row. A rule that kept the data but stopped serving would break only P8 in
the first, but in the second a, b and c could not take the state, and so could neither converge with the others (P2) nor vote for a controller.

**Failed attempt.** Withholding the state without a deadline. The script passed, and the removed tile was never withdrawn in `TestMissedRemovalSpreadsWithoutAController`, which is execution 2.

**Cost.** A node that has missed a restart of the whole cluster and a topology waits up to 5 s after the next such restart. A rolling backup during which a
topology was applied, which the manual excludes, may need `--trust-local-disk`.

**Tests.** `TestDirectoryThatWasNotRestoredIsRefused` and `TestControllerRefusesALaterTopologyThanItsLog`.
