# K140: a tile did not pass on a delete that it held only as a floor

**Found by** an independent model-run test of the fixes of K106 and K131, on real processes.

**Symptom.** After a sequence of partitions, one tile had the floor of a purged delete but no watermark, and another still had the value.

- A tile that ended its rejoin through the first took the value from the second, and agreed on it, although it had acknowledged the delete.
- If the purging tiles were removed with `--abandon-writes`, and the first tile then left without that flag, the value returned permanently.

**Cause.** Rejoins and departures passed on views and watermarks. A floor has the digest of an absent key, so one above the watermark is in neither.

**Fix.** Each strip lists its floors above the watermark. A bound has `HasSubtreeCells` or a `DepartureRevision` only if each of them is in the same message or in an acknowledged one.
They travel as ordinary cells, so no format changes, and nothing waits for a third tile.

**Failed attempt.** A leaving tile withheld its last bound while it held such a floor. Its departure then waited for an unreachable tile, and a rejoin gained nothing.
Nor can a floor serve as a watermark: its holder may lack live writes of other keys below it, and would reject them.

**Not covered.** A tile that joins for the first time gets the floors only when their holder leaves. If every holder is abandoned instead, the delete is lost as in [K106](k106-abandoned-delete.md).

**Cost.** 16 bytes of memory for each floor until the watermark covers it. A departure or rejoin takes one more round trip for each batch of such floors, which has about 1 to 16 KiB.
A batch may exceed the gossip quota by one datagram. A link that has served a rejoin also sends later floors with its bounds, until the sender's owner changes.

**Tests.** `TestLeavingTileSendsFloorsAboveItsWatermark`, `TestRejoiningTileReceivesFloorsAboveWatermarks`, `TestLeavingTileSendsFloorsAcrossRestartOfReceiver` and `TestLeavingTileRepeatsAcknowledgedFloorsToNewOwner`.
Simulation seeds 81500964 and 81502519 found a panic in the first version, which counted the floors as cells of the backlog.
