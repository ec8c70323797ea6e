# A restore replaces the new cluster's tiles

**Problem.** `sheaf snapshot restore` must refuse a cluster with any write, even one that races with the check. An interrupted restore must serve
nothing, and a repeat may bring another file. The new cluster's IDs differ from the saved one's, because the IDs of tiles, strips, fields and
members depend on the revisions that created them. Cells still name tiles that have left their strip.

**Options.** They were compared by argument; only the last was built.

| Option | Why it lost |
|---|---|
| Write the cells through the client API | Versions, conflicts, cutoffs and receipts cannot be written, and readers would see each part. |
| Write data directories offline | It needs every machine's disk, and a second implementation of the log's creation. |
| Adopt the saved cluster's IDs and lineage | Its sessions and page tokens would be valid in a cluster that lacks their writes. The file's generation would jump. |
| Keep the new cluster's tiles, and reset their logs for a repeat | A delayed part of the interrupted command could follow the reset, and every replica would need a rule for it. |
| Let the controller drive it through the nodes' reports | The file is at the command, so the command must stay alive anyway. |
| **Close the tiles, then replace them in one revision** | Chosen. |

Replacing a tile is something that the cluster could do already. Each attempt gets tiles with new IDs, so the requests of an earlier attempt name tiles that
no longer exist, and nothing has to be undone. The command translates the cells by name, and the lineage takes the saved cluster's former members.

The check for writes runs twice. The first changes nothing, so a command aimed at the wrong cluster does not disturb it. The second follows the revision
that closes the tiles, and commits a record in each, so that no node without that revision can own one. A cluster that stays closed after an interruption
does not reopen by itself: a timeout would let gateways write to it, and so make the repeat impossible.

**Old versions and tokens.** The saved cluster may have run on after the snapshot, and two clusters may come from one snapshot. Owner epochs and lineage
revisions therefore skip 2^16 and a random number below 2^20. Raising the cluster state's revision instead would have looked like a restart of the whole cluster
to the fork detection.

**Measured.** A synthetic snapshot of 2,000 tiles, 40,000 overlaps and 1,014,192 keys went into 8 nodes on one busy host in 6.9 s, with no failover.
The command took 15.7 s of CPU and 358 MB.
