# K57: a joining tile waited for one particular neighbour

**Found by** an independent model-run test of agreement.

**Symptom.** A tile joined a strip with two neighbours while one was cut off. It refused writes, and its border with the other stayed unsettled.

**Cause.** The cutoff, and the statement that a neighbour has the strip's cells, travelled only along the strip's spanning tree.

**Fix.** A joining tile asks on every overlap of the strip. Any member's cutoff is at least every watermark, so any neighbour's will do. Watermarks and departures still follow the tree.
The simulator now lets a join wait only if every path of overlaps to the cells leads through an absent tile.

**Cost.** A few more messages during a join. No field was added.

**Test.** `TestTileJoinsAStripThroughAnyNeighbour`.
