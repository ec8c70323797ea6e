# K9: a copy from before a restore overwrote the running cluster

**Found by** a model acting as a tester, on real processes.

**Symptom.** All machines were restored from one backup, and took writes. One machine then started on a later copy. Its logs replaced 30 of 30 acknowledged
writes, and a border was falsely AGREED.

**Cause.** A restore forks the history, and both branches went on counting the same epochs and revisions under one origin. The higher number won.

**Fix.** No node can tell a restore from a power cut, so every restart of the whole cluster marks a possible fork.

- A controller whose process has known no other one first skips a random number of revisions, and the state records the gap. Every datagram
  carries its sender's revision, so a peer of a discarded history is inside a gap, or has a gap around this node's revision. Such peers exchange
  nothing but states, and install none. The one that no controller has confirmed gives way, as for [another cluster](../identity-and-addresses/k13-foreign-cluster.md).
  If neither is confirmed, tiles that need both wait. Both directories stay intact.
- A later copy can have the same revision and only later epochs. An election in which every voter has restarted therefore skips 256 epochs,
  so that copy is behind, and shares no epoch number with the cluster.

- That number still lost against a copy whose tile had restarted more often, which need cause no revision, and one such restart gave both logs the
  same epoch. A header therefore lists those epochs, its *branches*, each with its winner's nonce, and the owner appends a record after each.
  Records prove that a branch has committed, so a log with a higher epoch that does not list it is of another history. The process that has
  known a serving owner goes on, and the other node refuses its directory. If neither has, the tile waits. This needs no controller.
- A header holds 32 branches. Descent from an older one [needs evidence](missed-restart-taken-for-fork.md), so a copy cannot win by forgetting.

**Rejected.** A random ID for each epoch protects the logs but not the cluster state, and 12 ancestors do not reach a fork of weeks ago. Discarding every
directory that predates a restart would make one lost report destroy data. A restore command protects only the operator who knows of it. A minimum epoch
after each gap would need the controller, and would miss two equal epochs.

**Limits.** A later copy can still win in these cases:

- Later copies that hold a quorum start while no confirmed node is in reach. That is a second restore, and more than the one old disk of the fault model.
- It is [present at the restore itself](mixed-restore.md).
- It has excluded one replica, which is out of reach, and the other has no record from after the restore. Those two disks are also those of a current replica and an old copy, which must elect.

**Model check.** A bounded model of three replicas found that last case. It has the rules for branches, but not the gaps in the cluster state, which only refuse more. Once every replica has a write of the restored history, it loses nothing:
exhaustively for 2 elections after the restore (77,000 states), and in 200,000 random schedules of 12 elections and 6 restarts, for lists of 6 and of 2 branches. It loses a write without the branch check.
Without a restore, 2 elections, 2 restarts and a disk fault cause no loss, refusal or stall (exhaustive, 3.1 million states). Random schedules found two stalls that keep all data:

- A tile with two voters waits if one returns with a copy whose uncommitted epoch is above the root branch.
- A later copy whose branch has no record counts as having known an owner while it stages the log, so a restarted replica with a lower epoch refuses its directory.

**Cost.** Stored format 5 and peer protocol 4. After the first restart of a whole cluster, revisions are large numbers that take 3 or 4 more bytes in each
datagram. Each such restart adds about 14 bytes to a header, up to 450. A node ignores a peer's messages for one round trip while it fetches a gap. A tile has epochs for four million such restarts.
The skipped epochs [broke a margin](../topology-changes/epoch-gap-exceeds-margin.md). A forked copy with a lower epoch is now refused instead of overwritten.
An ordinary copy from before 32 such restarts [needs a wipe](k146-owner-of-discarded-history.md).

**Tests.** `TestLaterCopyDoesNotOverwriteARestoredCluster`, `TestCopyFromTheSameBackupRejoinsARestoredCluster`, `TestBackupAndRestore`, and those in `forked_log_test.go`.
