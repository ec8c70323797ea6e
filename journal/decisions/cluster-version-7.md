# Cluster version 7

**Problem.** 0971154d is released at cluster version 6, and a cluster must be able to mix it with the next release and go back. Four fixes store or send
something to which 0971154d gives no meaning or another one. The [latch](finalization-latch.md) knew only "finalized or not".

| Feature | At version 7 | What remains at version 6 |
|---|---|---|
| Routes of claims ([K255](../bugs/claims/k255-retry-after-route-change.md), K334) | Logged as receipts of a pseudo-producer | The called tile answers from its own receipts. An apply that would change a route is [refused](applies-before-finalization.md). |
| Marks of restored logs ([K179](../bugs/restored-directories/k9-k179-copies-of-different-times.md)) | Each owner waits for the views | The process that first owns the restored tile waits. An owner in another process does not. |
| [Busy shares of backups](takeover-cost.md) | Announced to the other replicas | Two backups divide a failed node's tiles evenly. |
| Stored IDs of former members (K331) | In the lineage | Only a strip's founders may leave it. |
| [Holders of claims](../bugs/claims/k308-takeover-waits-for-every-tile.md) (K308) | In the lineage, and two flags of a bound | A new deciding tile waits for every member. |
| The list of late values (K341) | In an exchange | The list is not sent. |
| Withdrawn tiles (K414) | A section of the cluster state | A tile that comes and goes during a stop of a consumer is not reported. |
| Offsets of expired changes (K386) | In the entries of the retained log | A restarted owner may wait for an absent backup. |
| Backlogs of deletes (K298) | A flag of an exchange | A full tile may never reach the deletes. |

**Decision.** The latch holds a version. Each place that had two values has three: the peer protocol, the kind of a data packet, the manifest's format, and
the suffix of the `Sheaf-Cluster` header. The values for 5 and 6 are the released ones. The last spare flag of the handshake says that a node supports 7,
so version 8 must find room elsewhere.

| Option | Why it lost |
|---|---|
| A second latch | Each layer would have its logic twice. |
| Finalize from 5 to 6, and then to 7 | Two cut-offs and two revisions, with one more state to be interrupted in. |
| Mix only with 0971154d | Clusters of 6f7d712 would need two rolling restarts. |

**What the step from 6 does differently.**

- A controller proposes the version of its latch, not its own highest. A finalization that 0971154d has begun therefore ends at 6, and cuts off no node of 0971154d.
- The proofs of earlier writes are skipped. Tiles at version 6 never report them, so the command would have waited forever.
- A controller of 0971154d answers the command with success, at version 6. `sheaf` therefore surveys the nodes first, and checks the version of the answer.
  `Client.FinalizeUpgrade` still returns the controller's version, as documented.
- A node of 0971154d does not list its own release as outdated, so `sheaf status` computes that list.
- A cluster at version 6 refuses a snapshot of version 7, whose receipts may be routes. A conversion of format 1 has version 6.
- Only a repetition at version 7 may use `write.token`. From version 6 the command changes the cluster, and needs `admin.token`.

**Not gated.** These were compared with 0971154d, which ignores them or reads them in the same sense:

- the file `copy-marker`, and the audit entries and gap revision of a restore of directories;
- the change lease of an added tile, and the pieces of a large restored cell;
- the extension of a node's report, which follows the last field that 0971154d reads;
- the protobuf fields `document_revision`, `field_version` and `unrecorded_tiles`, whose zero value stands for the earlier release.

**Cost.** Until the finalization, `sheaf status` surveys twice, and the four fixes are partial.

**Tests.** `test/rolling_upgrade_test.go` and `test/version6_upgrade_test.go` run the real releases. A quarter of the simulator's seeds begin at version 6, where P13
fails a run that stores one of the first three meanings.
It checks no message at that version. `sheaf verify --previous-binary` has the same load for both releases, without claims and streams of changes.
