# K256: a running stream omitted acknowledged requests

**Found by** independent model-run tests of the clients and connectors.

**Symptom.** A stream lacked 6 of 30 requests of an added tile with no fault, 1,482 of 1,500 at a cut-off node, and 65 of 80 with `fromNow`.
It reported only `GAP_BEFORE_START`, which is no error. An archiver that was stopped during an apply lacked the added tile's first changes too.

**Cause.** A tile retained nothing until its first read. The stream took its tiles from the called node's topology, and `fromNow` let a late tile begin with its oldest change.

**Fix.**

- An added tile begins a lease with its first log rewrite, so it trims nothing unretained for `--change-retention`. A tile that never rewrites its log pays nothing.
- If a tile that was added during a call still lacks its first changes, the call fails with `out_of_range`, or reports `GAP_TRIMMED` with `allowGaps`.
- Each feed reports its node's topology. A called node that lacks it reports no catch-up, and ends the call with `unavailable` after 3 s.
- The first response with `fromNow` waits for every owner, and the call fails with `unavailable` after 3 s. With `allowGaps` it leaves after 0.9 s as before, and a late tile's gap is `GAP_TRIMMED`.

**Rejected.** Failing once the late tile answers would end the consumer for any tile that has ever been trimmed. It would also miss a consumer that has moved to another node,
whose request cannot tell a late tile from a first read.

**Cost.** An added tile retains its log for 15 minutes without a consumer, in free memory, and its moves wait for the copies meanwhile (K231). `fromNow` without `allowGaps` cannot start while a tile is down.

**A stopped consumer.** A new call could not tell a tile that had been added since from one whose cursor the consumer had dropped, so the gap was `GAP_BEFORE_START` if the retention had ended too.
From cluster version 7, the called node wraps the cursors of a call of all tiles with the revision up to which every added tile has had a cursor (`changefeed/cursor.go`). A later tile must have its beginning.
That revision stands still while an added tile lacks its first cursor, so neither a failed call nor a lost connection hides the gap. The error therefore repeats until one call has `allowGaps`, also if the call was running.

Cursors from below version 7 have no revision, so every added tile without a cursor must have its beginning. There, the dropped cursor of an added tile, or a first call that was interrupted, can need `allowGaps` once.

**A tile that gains a token's label.** It retained nothing before its first read, and nothing marked the label's place in its log, so later changes could be missing behind `GAP_BEFORE_START`.
An error for every such tile that had ever been trimmed would have ended consumers at each harmless label. Each replica now remembers its commit offset at the last gain of a label (`replication/label_gain.go`), and the gain counts as a read for the lease.
The subscription names the cursors' revision, and the owner reports `GAP_TRIMMED` unless it can show that the stream begins before the gain, or that there was none.
The mark is not stored. After a restart, a move to a new replica or a second gain, the call therefore fails with `out_of_range` even if nothing is missing. A labelled tile retains its log for 15 minutes, as an added one does.

**Tests.** `TestStreamHasTheChangesSinceATileGainedItsLabelOrFails`, `resumed_stream_skips_start_of_added_tile.py` at both versions,
`TestAddedTileRetainsItsChangesWithoutAReader`, `TestStreamFailsIfAnAddedTileHasDroppedItsFirstChanges`, `TestResumedStreamFailsIfATileThatWasAddedMeanwhileHasDroppedItsFirstChanges`, `TestStreamOfAllTilesEndsAtANodeThatMissesATopology`,
`TestFirstResponseFromNowWaitsForALateOwner`, `TestLateTileFromNowReportsMissingChangesAsTrimmed`, `TestBacklogPausesWhileTheFirstResponseWaits`.
