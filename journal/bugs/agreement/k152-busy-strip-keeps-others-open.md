# K152: one busy strip kept a tile's other strips open

**Found by** an independent model-run test of failovers, with round trips of 30 ms.

**Symptom.** One neighbour wrote 10,000 integers a second. Another had written once, 40 s earlier, and was cut off. After a failover, the tile refused every write to the idle strip.

**Cause.** A strip was sealed only when the whole tile had no unlogged cell, and the busy neighbour never left that queue empty.

**Fix.** Each strip counts its own unlogged cells, and is sealed when it has none. The seal still follows those cells in the log, so an abort that removes them removes it too.

**Limits.** The tile has one queue, so a strip's last cells wait behind the earlier ones of a busy strip.

**Cost.** One counter in memory for each strip. No format or protocol changes.

**Test.** `TestBusyStripDoesNotKeepAnotherStripOpen`.
