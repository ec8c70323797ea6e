# K461: a restore during an upgrade waits for an acceptance

**Found by** an independent model-run test of [the marker](k286-restore-revives-tokens.md), which had caused it.

**Symptom.** Two machines ran this release, and one 6f7d712 or 0971154d. All were stopped, copied and restored. No tile got an owner until `accept-data-loss --all`. On 0971154d alone they serve.

**Cause.** An earlier release keeps its disk ID on a copy, so its directory passes for an original beside two lost disks.

**Fix for 0971154d.** That release compares its directory with its host's record, and says in each handshake that it is rolled back. An election no longer counts such a peer as an original, until a header lists its process.
This is the evidence on which this release draws a new disk ID, so it admits no case that three upgraded nodes would refuse. It covers a restore on the same hosts after the cluster has run again, and needs no new message.
On real processes, three machines with one or two on 0971154d, and six with one in each triple, served the backup and then went back to that release. One that was left out of the restore still made the tiles wait.
With two of the cluster state's replicas on 0971154d, no restore was recorded, and the tiles with two upgraded replicas waited.

**No fix** without that evidence: 6f7d712, a new host, or no run since the backup. Suppose that a and b are copied while they run, commit without c, and return on those copies, while c merely restarts. Every answer then equals that of a restore, and c's
release sends nothing else. Ignoring an outdated original would undo those commits silently, which is the loss of [K253](k253-old-copy-beside-empty-disk.md).
A mark that a and b had stopped before the copy would prove nothing lost only while c is a voter. A stop excludes the first node that leaves, and a and b can then restart and commit without it.

**Mitigation.** The manual and the changelog say to restore with this release on every machine. On a copy and before the finalization, the status says so too, and that the acceptance keeps all of the backup.
These are the results on three processes, with the backup's values in every tile afterwards:

| Third machine at the backup | The cluster has run since | Restored on this release alone | Restored on the earlier one alone |
|---|---|---|---|
| 6f7d712 | yes | serves | serves |
| 6f7d712 | no | serves | not tried |
| 0971154d | yes | serves, as it does on both releases | serves |
| 0971154d | no | needs the acceptance: the host's record fits the unmarked directory | not tried |

With six machines, the cluster state can have one detected copy, and is then repaired instead of
restored. Only tiles with several copies wait, and revoked tokens return, as with an undetected image (K9).

**Tests.** `restore_during_upgrade_waits.py`, which is expected to fail with `--no-restart`. With `--follow-advice` it requires the status's advice and follows it.
