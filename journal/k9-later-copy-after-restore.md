# K9: a copy from before a restore overwrote the running cluster

**Found by** a model acting as a tester, on real processes.

**Symptom.** All machines were restored from one backup, and took writes. One machine then started on a later copy. Its logs replaced 30 of 30 acknowledged
writes, and a border was falsely AGREED.

**Cause.** A restore forks the history, and both branches went on counting the same epochs and revisions under one origin. The higher number won.

**Fix.** No node can tell a restore from a power cut, so every restart of the whole cluster marks a possible fork.

- A controller whose process has known no other one first skips a random number of revisions, and the state records the gap. Every datagram
  carries its sender's revision, so a peer of a discarded history is inside a gap, or has a gap around this node's revision. Such peers exchange
  nothing but states, and install none. The one that no controller has confirmed gives way, as for [another cluster](k13-foreign-cluster.md).
  If neither is confirmed, tiles that need both wait. Both directories stay intact.
- A later copy can have the same revision and only later epochs. An election in which every voter has restarted therefore skips 256 epochs,
  so that copy is behind, and shares no epoch number with the cluster.

**Rejected.** A random ID for each epoch protects the logs but not the cluster state, and 12 ancestors do not reach a fork of weeks ago. Discarding every
directory that predates a restart would make one lost report destroy data. A restore command protects only the operator who knows of it.

**Not fixed.** A later copy is not recognised, and can still win, in these cases:

- The restored cluster has had no controller yet, or the copy is over 32 restarts of the whole cluster old.
- The two gaps end close together. For histories of 1,000 revisions the chance is about 1 in 20,000.
- The copy has no gap of its own, and either the restored revision or a node that has not run since the restore. It is then ahead only if one
  of its tiles had 256 more epochs, or a restart of all its replicas.
- Later copies that hold a quorum start while no confirmed node is in reach. That is a second restore.

**Cost.** Stored format 4 and peer protocol 3. After the first restart of a whole cluster, revisions are large numbers that take 3 or 4 more bytes in each
datagram. A node ignores a peer's messages for one round trip while it fetches a gap. A tile has epochs for four million such restarts.
The skipped epochs [broke a margin](epoch-gap-exceeds-margin.md).

**Test.** `TestLaterCopyDoesNotOverwriteARestoredCluster`, `TestCopyFromTheSameBackupRejoinsARestoredCluster` and `TestBackupAndRestore`.
