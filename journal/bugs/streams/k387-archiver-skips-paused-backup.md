# K387: the archiver skipped what only a paused backup retained

**Found by** an independent model-run test of the fix of [K315](k315-cursor-fails-although-backup-retains.md), on real processes.

**Symptom.** The only retaining backup was paused for 6 s as the archiver started. The changes table had 225 kB instead of 2.36 MB. With a cursor the archiver logged `gap_trimmed`, and without one no warning.

**Cause.** The archiver sets `allowGaps`, which both turned a gap into a report and ended the wait for a silent replica.

**Fix.** One rule decides for every stream, at the owner (`retention/waits.go`): it does not skip what an absent replica may retain. With `allowGaps` it waits until the owner's next drop of a segment is due.
That drop is postponed for 4 s, so the stream still gets all that the owner had when the wait began. What it then skips is `GAP_TRIMMED`, also without a cursor, so the archiver warns.

| Rejected | Why |
|---|---|
| The full wait of a strict stream | If the backup never returns, the owner meanwhile evicts up to 15 minutes of changes that the archiver could have had. |
| Waiting until the owner's floor passes the backup's last offset | That risks the owner's whole retained log to gain the backup's surplus, which is near zero among equal nodes. |
| Going on, and filling the gap later | It alone keeps both, but breaks the order of P15 and of the archive's rows. |

A stream in order cannot have both the earlier changes of a silent backup and the later ones that its owner drops meanwhile. If a busy owner keeps evicting, the wait therefore ends within seconds, in a reported gap.

**Cost.** A stream with `allowGaps` can wait for a failed backup for up to `--change-retention`, while its tile counts as unreachable. A node may hold twice `--change-retention-bytes` for 4 s, but only in free memory and disk.

**Tests.** `TestStreamThatPermitsGapsWaitsForASilentBackup`, `TestWaitOfAStreamThatPermitsGapsCostsNoLaterChange` and `archiver_skips_paused_backup.py`.
`TestStreamWaitsForTheOnlyReplicaThatRetainsItsCursor` had expected such a stream to begin with a gap. It now expects both waiting streams to have none.
