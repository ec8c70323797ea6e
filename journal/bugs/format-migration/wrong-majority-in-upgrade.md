# Two wrong directories of three replaced the data in an upgrade from format 1

**Found by** an independent model-run test of upgrades, on real processes.

**Symptom.** Reads lacked 20 or 30 of 30 acknowledged keys when two machines started on wrong directories:

1. Converted ones, of a trial or of an upgrade that was rolled back. The right node deleted its data. If it saw the logs diverge instead, `sheaf status --wait` still passed.
2. Format 1 directories of a clone that had been started from a rolling backup.

**Cause.** In both cases the right directory passes for an old copy. Status showed a divergence only as the wait of a tile without an epoch.

**Partial fix.**

- A record of format 1 commits only with the owner's disk, and a restart adopts all that is on it. The owner's own replica must therefore be a prefix of a later process's log.
- A node drops no frozen replica until it has accepted the replicas of its own log.
- A node that has refused them says so, and does not report redundancy.

**Not fixed.** In case 2, a tile whose owner is on the clone's directory is still served: reads lack 10 of 30 keys, down from 20. Case 1 is unchanged once the wrong directories have dropped their logs of format 1.

**Failed attempts.** Each made its script pass, and refused a right directory.

| Attempt | Execution that looks the same | Test that failed |
|---|---|---|
| Take no cluster state from a mere majority. | One machine returns with a copy from before the upgrade. It never rejoined. | `TestCopyFromBeforeTheUpgradeRejoinsAfterTilesHaveMoved`, `TestCrashAtEveryDiskOperationLosesNothing` |
| Require a backup's replica to be a prefix too. | A backup stops with an uncommitted record, and misses the owner's restart. | `TestLogOfAClusterThatWasStartedFromACopyDiverges` |

Keeping the adopted log's nonces after the conversion could detect case 1. That changes the stored format, does not help with directories that are converted already, and has not been tried.
It could only keep the right node from deleting its copy. Two converted directories that have excluded the third replica are a quorum, and must serve before it starts, as in [K13](../identity-and-addresses/k13-foreign-cluster.md).

**Cost.** Tiles wait if their owner starts on an old copy with records that never committed, such as a snapshot of the running node, until that directory is emptied.
A node keeps all its frozen replicas while one of its own backups is down.

**Tests.** `TestOwnersReplicaMustBeAPrefixOfALaterProcess` and `TestNodeWithADivergentLogKeepsAllReplicasAndIsNotRedundant`. In `test/knownbugs/upgrade`,
`converted_majority_replaces_format_1_data.py` and `two_cloned_directories_replace_format_1_data.py` show the remainder.
