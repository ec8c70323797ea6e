# K461: a restore during an upgrade waits for an acceptance

**Found by** an independent model-run test of [the marker](k286-restore-revives-tokens.md), which had caused it.

**Symptom.** Two machines ran this release, and one 6f7d712 or 0971154d. All were stopped, copied and restored. No tile got an owner until `accept-data-loss --all`. On 0971154d alone they serve.

**Cause.** An earlier release does not notice a copy, so its directory passes for an original beside two lost disks.

**Not fixed.** Suppose that a and b are copied while they run, commit without c, and return on those copies, while c merely restarts. Every answer then equals that of a restore, and c's
release sends nothing else. Ignoring an outdated original would undo those commits silently, which is the loss of [K253](k253-old-copy-beside-empty-disk.md).

**Mitigation.** The manual and the changelog say to restore with this release on every machine. On a copy and before the finalization, the status says so too, and that the acceptance keeps all of the backup.
These are the results on three processes, with the backup's values in every tile afterwards:

| Third machine at the backup | The cluster has run since | Restored on this release alone | Restored on the earlier one alone |
|---|---|---|---|
| 6f7d712 | yes | serves | serves |
| 6f7d712 | no | serves | not tried |
| 0971154d | yes | serves | serves |
| 0971154d | no | needs the acceptance: the host's record fits the unmarked directory | not tried |

Upgrading a node of 0971154d after it has started on its copy needed the acceptance too. With six machines, the cluster state can have one detected copy, and is then repaired instead of
restored. Only tiles with several copies wait, and revoked tokens return, as with an undetected image (K9).

**Tests.** `restore_during_upgrade_waits.py` is expected to fail. With `--follow-advice` it requires the status's advice and follows it.
