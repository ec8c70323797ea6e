# Convert stopped directories offline, and delete the migration protocol (K10, K98)

**Problem.** Stored format 1 was converted in place by a peer protocol of about 1,100 lines, which deleted its input once the tiles were redundant.
A node saw only its own directory and its peers' answers, so it took the word of a majority. If most machines started on wrong directories, the
right one was deleted (K10). The rules that were added against that refused an ordinary rolling copy instead (K98).

**Decision.** `sheaf snapshot convert` reads all directories in one process, opens them read-only, and writes a snapshot. A wrong input now costs
nothing, so every doubt is a refusal that names both directories. The operator may leave out one machine, which is the fault model's one lost disk.
A node refuses a directory of format 1 with a message that gives the command. The same command reads formats 2 to 6, so that any stopped cluster can move to other machines.

No rule counts directories. Each other replica must be explained by the greatest:

| Input | Evidence |
|---|---|
| Formats 2 and later | One identity and history of the cluster state; the election's own fork rules; equal bytes up to the other's commit offset, or the cells if the greatest has been trimmed past it |
| Format 1 | The greatest lists the other's process among its ancestors, with all of the other's bytes |
| Both | No tile holds a write that is later than all in its writer's log, which would show copies from different times |

**Rejected: comparing only cells.** A clone that overwrites the same keys has later timestamps from the same origins, so its cells dominate the original's.
Bytes and ancestors tell the two apart. Cells remain as the last resort, and [the processes and branches in the headers](../bugs/restored-directories/k250-convert-accepts-two-stops.md) expose a clone that has overwritten every key that differs.

**Rejected: accepting a tail that only one replica has.** The protocol took it for an abandoned write. It is also what the one right directory looks
like beside two of a clone. The refusal costs a legitimate cluster only that directory, which it may leave out.

**A clone that only continues the log** looks like the last directory of a rolling copy, log by log. With all directories at hand the two differ: in a
rolling copy, of two nodes that back each other up, one has seen the other's next process. That check needs such a pair, which a ring of five or more nodes lacks.
The first version accepted the later directory there, and the clone's values replaced the real ones; 6f7d712 had refused it. Its rule is back: a process that only one of three replicas has seen cannot have changed the log.

| The later process is | Result |
|---|---|
| on its own node's directory | Refused. A rolling copy takes each directory before its node restarts. |
| on one backup's directory | Refused unless the operator passes `--rolling-copy`, because [no rule on the bytes](../bugs/format-migration/k98-rolling-format-1-backup.md) separates the two. The check of pairs still applies. |

The cells that a node had learned from neighbours have no epoch, so they count only beside that node's own log.

**What else it costs.** The upgrade from format 1 gives the cluster a new identity, and needs a place where all directories can be read together.
A directory in which an earlier release had not finished its conversion is refused too; that release can finish it, or `convert` reads it.

**Found by a test.** A file that lacked a private strip converted without an error, because a log's loader drops the cells of a removed strip. Without a stored
cluster state that is now a refusal.

**Found by an independent check (K204).** The last rule compared only cells, so it accepted a neighbour that was copied after the purge of a delete, beside a
writer that was copied before the delete. The rest of that request was then missing. A strip's watermark now counts as a write of each member.

**Tests.** `test/snapshot_convert_test.go` and `test/format_test.go`. `TestUpgradeOfALoadedClusterKeepsEveryAcknowledgedWrite` converts each released format after a kill under load.
The simulator's disks are in memory and the command reads files, so the randomized simulator does not reach it.
