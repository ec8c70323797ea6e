# What a restore of directories can still get wrong (K9, K99, K148)

Snapshots replace the rolling copy, so no documented procedure mixes directories of different times. This entry is about an operator who does so by mistake.

## A later topology (K9)

One directory that a restore left out spread its later generation, which deleted restored tiles with the writes that they had acknowledged.
[All disks and messages](../bugs/restored-directories/mixed-restore.md) are those of a cluster in which some nodes merely missed that generation. The hosts differ: a restored node's host has already stored the later one.

The host's record now holds the generation. A node that is behind it says so in its handshakes. Two such machines refuse an unconfirmed peer with a later generation, and name it in their status.
One alone is an ordinary old copy, and waits 5 s for a second before it accepts such a peer. The record is written only after the state is durable, or a power cut during an `apply` would look like a restore.

| Option | Result |
|---|---|
| Wait whenever two voters are rolled back | It does not stop a topology, which spreads without an election, and existing rolling backups would no longer restore. |
| Accept a later generation only from two machines | It needs no flag, but one old copy beside one node that was down during the `apply` would wait for ever. |
| Record a count of starts | It would also cover later logs. Directories have no such count, and every start would have to sync the record. Not built. |

Both scripts for this case pass. With the records deleted the first still fails, and stays in the known issues with the upgrade from stored format 3, whose hosts never had a record.

## A removal notice (K99)

Restored nodes obeyed the notice of a node that had run on, until they were restarted. A node that has had neither a controller nor an owner since its start now drops a notice that nobody repeats for 15 s.
It is then in the state that a restart gives it.

The first version required only that no controller had confirmed the node. Its test failed: three replicas that had elected an owner since their start dropped the notice, and served a removed tile again.

## A trusted later directory (K148)

The manual said that `--trust-local-disk` can keep a later directory, which failed if the restored replicas had already elected. They may have acknowledged writes by then, so the refusal is what P1 requires, and both copies stay intact.
The code is unchanged. The procedure is withdrawn, and a scenario now requires the refusal.

## Random restores

`internal/testing/sim/history` copies and restores the stopped cluster, and returns single machines on any copy. 2,000 seeds, with 3,447 restores and 648 discarded copies, found only two mistakes in the test itself.
In 150 seeds it detects a limit of 32 on either list once, and a missing check of the gaps 12 times. It does not detect a missing comparison of logs, since the gaps refuse those copies first.

## The four triggers of K9

The record now also holds the latest gap. A stopped cluster's backup always lacks the gap of the start that followed it, so this is the count of starts that the table rejected, at one write for each restart of the whole cluster.

| Trigger | Does a procedure lead there? | Result |
|---|---|---|
| A restore leaves one machine out, and the copies have excluded a replica | One omission in the documented restore, since stopping machines in turn excludes the first | Two rolled-back hosts refuse its later gap. Before, they looked only at the generation, and a test with real processes elected the later logs. |
| A discarded copy beside a replica that has not run since the restore | No | The copy's host has recorded a gap that the copy lacks, so it refuses that replica. Until now only a model had shown the loss; with real processes the discarded 20 keys came back in place of 10. |
| A discarded copy with over 32 later restarts, before the finalization | No | The same rule. Only the handshake's test covers it. |
| A discarded copy at the upgrade from 94a9312 | No, but the manual only said to check the directories | Those hosts have no record, and headers and digests match a right execution. `snapshot convert` also compares cells: it refused the script's copy and accepted the control, so it is now a step of that upgrade. |

Two rolled-back machines of one site counted as a restore, although a site may return on old copies. They now count as one.

A discarded node refuses only peers that lack its gap, and does not isolate itself: a deliberate restore of the later backup looks the same on each host, and must run.
The cost for one old copy from before a restart is the wait of 5 s, and only for peers that no controller has confirmed.

What remains needs directories of different times, and hosts that cannot show it: they have no record, the backup was a rolling one with no restart or topology since, only one restored machine runs, or all were restored, from different backups.
