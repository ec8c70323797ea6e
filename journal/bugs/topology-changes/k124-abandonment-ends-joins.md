# K124: `--abandon-writes` ended the joins of tiles without cells

**Found by** an independent model-run test of joins and departures, on real processes.

**Symptom.** Three tiles joined a strip, and only one had received its cells when the founder was removed with `--abandon-writes`. The other two then agreed on an empty strip.

**Cause.** The abandoned tiles may be the only ones with the cells and a cutoff. So that the others would not wait for ever, the generation made every tile of the earliest remaining join
a founder, whether or not another member had the cells.

**Fix.** The flag makes no founders. In a strip without one, a joining tile also collects a view of every member along the spanning tree, as a tile that joins again does.
Its join ends with the cells of a neighbour that has them, or else with all those views. A member holds back its view while it commits an inherited cutoff, so the views bring a cutoff if any member has one.

**Cost.** If no remaining member has the cells, the strip accepts writes and agrees only once all its members are in reach. Founders that an earlier version has recorded remain so.

**Tests.** `TestJoinWaitsForRemainingCellsAfterFounderIsAbandoned` shows the bug, and `TestJoinEndsIfEveryMemberWithCellsIsAbandoned` that such joins still end.
