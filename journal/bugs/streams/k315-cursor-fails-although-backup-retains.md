# K315: a cursor failed although a backup retained its changes

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** An owner with a small `--change-retention-bytes` answered `out_of_range`. After a move of the tile, the same cursor gave all 200 changes.

**Cause.** A stream read only the owner's segments, and an owner without space did not copy evicted ones again.

**Fix.** Below its floor, the owner asks the other replicas with the existing `RetainedFetch`, and passes each reply to the stream without storing it (`retention/remote_read.go`). The previous release answers such requests too.

**Cost.** At most 16 replies of 256 KiB on a node, and one round trip for each. `out_of_range` now takes a round trip to each backup, or 2 s if one is silent.

**The rest.** Independent model-run tests of that fix showed three more forms.

| Form | Fix |
|---|---|
| A stream without a cursor began with the owner's oldest change. | The owner follows the floors in the backups' replies to the oldest byte that one of them has. It asks nothing if only age has raised its own floor. |
| A cursor failed while the only backup with its changes was down. | The tile waits, and counts as unreachable, until that backup returns, is replaced or is [declared lost](k384-cursor-waits-for-lost-machine.md). With `allowGaps` it [waits for less](k387-archiver-skips-paused-backup.md). |
| 16 replies of 256 KiB at once made healthy backups look silent at 4 Mbit/s. | The reads share a window that begins at 16 KiB, and halves when a reply takes over 100 ms. The request's span limits the reply, so earlier releases obey it too. |

Waiting had been rejected because an expired cursor would hang during every outage. The owner now remembers which bytes have expired by age, and refuses those at once. For evicted bytes
it [waits](k386-stream-waits-beyond-retention.md) up to `--change-retention`. At 4 Mbit/s, 11 of 11 runs had failed after at most 65 of 3,000 changes, with small writes taking up to 0.4 s. All changes now arrive, and those writes take 0.1 s.

**The edge of the eviction.** The first version began at the lowest floor of all replicas. With every node evicting after about 2 s, 5 of 40 such streams lost their next changes and failed, against 1 of 40 before.
Requiring twice the owner's bytes of the tile did not help, since a tile had only a few segments. A backup that had dropped changes too then counted only if its oldest was twice as old as the owner's last evicted one.
In one pair of simultaneous runs on a busy host, 8 of 60 streams then failed, and 13 of 60 before the fix.

That rule silently omitted a smaller surplus, and is deleted. Instead, a replica whose oldest segment a stream begins to read postpones that tile's drops for 4 s, up to twice its configured limit.
With nodes that evicted after 2 to 3 s, on a busy host, 0 of 60 streams failed at intervals of over 4 s. Postponements do not add up, so of streams in quick succession 2 of 60 failed with `out_of_range`, against 0 of 60 with the rule.

That is no regression against 0971154d. With nodes that evicted after 2 s, on a busy host, 10 of 150 such streams failed, and 8 of 150 on that release. Each had delivered changes of its tile, so P15 requires the error.
A call could also fail before any change, because its first cursor followed a page with only a log rewrite. That cursor now waits for a change or the catch-up, and until then the subscription begins again
(`TestStreamWithoutACursorGetsNoneBeforeAChangeOrItsCatchUp`).

**A silent backup and no cursor.** An independent model-run test paused the only retaining backup for 6 s. A stream without a cursor gave 3 of 100 changes, and one with an added tile failed with `out_of_range`.
Without `allowGaps`, the subscription now asks the owner to fail instead of skipping a silent replica, and the called node tries again. Both cases give all 100. Earlier releases neither set nor read that field.
In return, such a stream waits during an outage if its owner has evicted changes. `TestStreamWaitsForTheOnlyReplicaThatRetainsItsCursor` had expected it to begin.

**The stall that was none.** The script for the slow link once had no verdict after 5 minutes, and again in 1 of 12 runs. Its own proxy had read the link's rate twice, and divided by zero when the script lifted the limit in between.
All peer traffic then ended, and the stream rightly reported every tile as unreachable.

**Tests.** `TestStreamReadsFromABackupWhatTheOwnerHasEvicted`, `TestStreamWithoutACursorBeginsWithTheOldestChangeOfAnyReplica`,
`TestStreamWithoutACursorBeginsAtABackupThatHasEvictedToo`, `TestReplicasKeepTheOldestSegmentsWhileAStreamBeginsWithThem`,
`TestCursorIsNotTrimmedWhileASilentBackupMayRetainIt`, `TestStreamWithoutACursorWaitsForASilentBackup`, and four scripts in `test/knownbugs/fixed_cases.txt`. `TestRetainedLogYieldsToMemoryAndDisk` had expected a gap while the third replica held everything, and now makes that one evict too.
`TestArchiverRecordsTheGapOfTrimmedChanges` then failed now and then: it waited only for the owner to drop a write, and the archiver got it from a backup. It now waits until a cursor gets it from no replica.
