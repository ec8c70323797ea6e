# K164: a join after an abandonment waits for a third tile

**Found by** a model that compared the manual with the promises of 94a9312.

**Symptom.** Three tiles join a strip, and the tiles with its cells leave with `--abandon-writes`. While one of the three is down, another refuses writes to the strip although it has heard from its neighbour (P8).

**Cause.** Since [K124](k124-abandonment-ends-joins.md), such a join needs a view of every member, because any of them may have the cells and a cutoff.

**Not fixed.** This is a cost of the fix for K124. Nothing has been tried beyond the attempts in that entry.

**Test.** `join_after_abandonment` in `test/knownbugs` is expected to fail, in the simulator.
