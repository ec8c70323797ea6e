# K315: a cursor failed although a backup retained its changes

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** An owner with a small `--change-retention-bytes` answered `out_of_range`. After a move of the tile, the same cursor gave all 200 changes.

**Cause.** A stream read only the owner's segments, and an owner without space did not copy evicted ones again.

**Fix.** Below its floor, the owner asks the other replicas with the existing `RetainedFetch`, and passes each reply to the stream without storing it (`retention/remote_read.go`). The previous release answers such requests too.

**Cost.** At most 16 replies of 256 KiB on a node, and one round trip for each. `out_of_range` now takes a round trip to each backup, or 2 s if one is silent.
A silent backup is not awaited, since a cursor that has simply expired would then hang during every outage. That part is open, and an independent model-run test of the fix showed it (`cursor_fails_while_retaining_backup_is_down.py`). A second test showed two more open parts: 16 reads at once make healthy backups look silent on a link of 2 to 4 Mbit/s, and a stream without a cursor still begins with the owner's oldest change.

**Test.** `TestStreamReadsFromABackupWhatTheOwnerHasEvicted`. `TestRetainedLogYieldsToMemoryAndDisk` had expected a gap while the third replica held everything, and now makes that one evict too.
`TestArchiverRecordsTheGapOfTrimmedChanges` then failed now and then: it waited only for the owner to drop a write, and the archiver got it from a backup. It now waits until a cursor gets it from no replica.
The script for the slow link is not kept: it ends in 20 s as a rule, but in one of five runs it had no verdict after 5 minutes. The cause is unknown, and may be a stream that stalls.
