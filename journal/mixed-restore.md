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

**No fix.** A later directory's logs are adopted if they descend from the restored ones, the cluster state's log included. The nodes then have the same
disks as after a rolling backup that copied this machine last. The backup is intact.

Writes are lost only if clients start before the restored cluster has a controller, and the later state has removed or moved their tile. Its replicas then have the same disks and messages as after a
power cut in which they missed that removal, and P8 makes them serve without a controller. `test/knownbugs/control/later_state_reaches_restored_tile.py` shows the removal.

**Cost.** A node that has missed a restart of the whole cluster and a topology waits up to 5 s after the next such restart. A rolling backup during which a
topology was applied, which the manual excludes, may need `--trust-local-disk`.

**Tests.** `TestDirectoryThatWasNotRestoredIsRefused` and `TestControllerRefusesALaterTopologyThanItsLog`.
