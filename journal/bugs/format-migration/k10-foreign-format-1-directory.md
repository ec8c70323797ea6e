# K10: a format 1 directory of another cluster replaced the logs

**Found by** a model acting as a tester, on real processes.

**Symptom.** One node was upgraded on the directory of an earlier trial. It replaced 30 of 30 acknowledged writes, and status was healthy.

**Cause.** Format 1 has no cluster ID, and the migration adopted the replica with the greatest epoch and length without comparing content.

**Fix.** Two replicas are of one cluster if their headers share the random nonce of an owner's process, or else if the last 96 KiB of their common
range are equal. If the greatest diverges from any other replica, the tiles wait, all copies are kept, and status names the nodes. A node's learned cells
count only if its own replica matches.

**Failed attempt.** Comparing only bytes. An empty foreign log matched anything, so its directory's learned cells replaced 30 of 30 writes, and a backup
that had stopped 3 s before a trim matched nothing. A model acting as a tester found both.

**Cost.** Two more fetches of at most 96 KiB. The tiles also wait if a replica is too old to share a nonce or a byte. The first fix missed [two foreign directories](two-foreign-format-1-directories.md), and [a cluster that was started from a copy](cloned-format-1-directory.md).

**Test.** `TestDivergentDirectoryStopsTheMigration`, `TestEmptyReplicasShowThatALogIsForeign`, `TestLearnedCellsCountOnlyBesideALogOfTheSameHistory`
and `TestReplicaThatEndsBeforeTheGreatestIsNotForeign`.
