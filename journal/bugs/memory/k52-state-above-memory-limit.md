# K52: a node whose state exceeded its memory limit was killed

**Found by** an independent model-run test of limits, from [the journal](../../decisions/memory-limit.md).

**Cause.** No limit covered the cells and logs, so a node accepted new keys while it collected garbage continuously.

**Fix.** While the live heap exceeds 80% of `GOMEMLIMIT`, an owner refuses every write with `resource_exhausted`, except deletes of existing keys. It forces a collection every 2 s meanwhile, since nothing else would measure the heap again.
A strip kept its purged cells in memory until they were more than half of it, so deleting half of the keys did not end the refusals. It now frees them from an eighth.

A backup took records beyond its limit too. From 90% it now says so in its answers, and the owners of its replicas refuse the same writes. A backup with 64 MiB stayed at 87 MiB of resident memory, where it had grown without a bound.
Dropping its appends instead would keep the tile writable, but it would reduce redundancy, and the backup would never get the deletes that free it.

A second test caused refusals under a limit of 96 MiB with 1.5 MB of live data, because the history of replaced cells took 60 MiB. It now omits the states that no view includes ([K101](k101-history-below-its-promise.md)).
It also deleted a third of the long keys at the limit, and the refusals went on: deletes and purges lengthen the log, which was rewritten only at three times the live data.
At the limit a rewrite is now due at 1.5 times. That alone did not end them within 40 s, so it also takes large steps. The peak memory of that case is unchanged, at 190 MiB under a limit of 128 MiB.

**Cost.** One backup at its limit stops the writes of all its tiles until it is stopped or has memory again. A node cannot use the last fifth of its limit for state, and a burst of client buffers that reaches it refuses writes for about 2 s. A mass delete compacts its strip more often.

**Not fixed.** A node still takes deletes, a neighbour's cells, the copy of a new replica, and the tiles of a failed node.
A running log rewrite still adds up to one copy of the tile's live data: a backup with 128 MiB reached 214 MiB. Pausing the rewrite would make the refusals permanent, because only its trim frees memory.
Skipping every rewrite that frees less than a third of the log was tried. It kept that backup at 153 MiB under new keys alone, but overwrites still took it to 183 and 195 MiB,
and `TestReceiptsOfManyProducersStayWithinTheirLimit` failed. A fix needs memory reserved for the rewrite, or a trim in steps.

**Many past writers.** A key that 800 tiles had written within the purge delay cost 3.0 to 3.2 times the CPU of another key, because every tile copied, checked and joined the whole register.
The tiles of a node now share those results for registers from 256 bytes. Five runs on a busy host gave 1.9 to 2.3 times; the finder's script allows 2.5.
The rest is the register's size in messages, logs and hashes, and lasts until a floor replaces its superseded entries. A node with one tile of the strip gains nothing.
Skipping equal runs of entries in the join gained nothing either, probably because each tile's copy missed the processor's cache.
Broadcasting only the change would let a tile that missed a write show an older value, and an earlier floor needs a second kind of watermark.
The 780 MB of that case are mostly the collector's headroom: under a limit of 256 MiB the node had 262 MB.

**Its return.** The conflict count and the [order of writes](../../decisions/ordered-agreement.md) later added four scans of the register to each tile's join, and the ratio reached 2.9 to 3.3 on a busy host.
The table has the CPU time of a write in four rounds, each with all variants at once. A key with one writer took 24 to 29 ms in all.

| Variant | ms | Ratio |
|---|---|---|
| Before | 54 to 60 | 1.9 to 2.4 |
| The scans skip runs of superseded entries, whose size is constant, so no address waits for the load of a tag | 41 to 55 | 1.5 to 1.9 |
| An unread tile also defers such a broadcast: its limit of 4 KiB counts the entries that it will log, not the register | 43 to 46 | 1.5 to 1.9 |
| A leaf of the broadcast tree also skips its copy of the message (no gain, removed) | 40 to 49 | 1.4 to 1.9 |

Caching the scans' results was not built, because it would help only a node with many tiles of the strip.

**Tests.** `TestScansThatSkipSupersededEntriesEqualAFullScan`, `TestBroadcastOfALargeRegisterWithASmallChangeIsDeferred`, `TestNodeAtItsMemoryLimitAcceptsOnlyDeletesOfExistingKeys`, `TestBackupAtItsMemoryLimitMakesTheOwnerRefuseWrites`, `TestLogIsRewrittenEarlyAtTheMemoryLimit`, `TestMemoryIsExhaustedOnlyWhileTheLiveHeapIsNearTheLimit`, `TestRemovingAQuarterOfTheCellsFreesThem`, `TestTilesShareTheResultsForALargeRegister`.
