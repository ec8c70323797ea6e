# K170: a bulk write delays purges

**Found by** an independent model-run test of the fix of [K158](k158-purge-loses-conflict.md), on real processes.

**Symptom.** On the line a - b - c with round trips of 30 ms, c wrote 16 MB to the strip b-c. A key that a then deleted on the idle strip a-b was listed for 88 s, instead of at most 45 s.

**Cause.** Since that fix, a's purge needs b's committed watermark. A watermark enters the log after the learned cells that it covers, and it waited for those of all the tile's strips.
A tile logs 16 KiB of them in three commit times, which is about 180 kB/s at 30 ms.

**Partial fix.** A strip without unlogged cells does not wait. All its learned cells have been appended, so the watermark still follows them in the log. The key of the symptom is purged after 25 s.
No format or protocol changes.

**What remains.** The strips of a tile share one queue. A strip with a cell in that queue still waits for the whole queue, whether the bulk write went to that strip or to another.
Larger log steps would shorten the wait. They have not been tried, because they can fill a slow link and make the clients' writes miss the commit timeout.
The fix of K158 stays, because a lost conflict is worse than a late purge.

**Tests.** `TestPurgeDoesNotWaitForUnloggedCellsOfAnotherStrip` shows the part that is fixed. The simulation `purge_after_bulk_write` is expected to fail.
