# K164: a join after an abandonment waits for a third tile

**Found by** a model that compared the manual with the promises of 94a9312.

**Symptom.** Three tiles join a strip, and the tiles with its cells leave with `--abandon-writes`. While one of the three is down, another refuses writes to the strip although it has heard from its neighbour (P8).

**Cause.** Since [K124](k124-abandonment-ends-joins.md), such a join needs a view of every member, because any of them may have the cells and a cutoff.

**Fix.** `apply --abandon-writes` refuses to leave a strip of a lost tile without one of its founders, as it refuses to keep its values ([K106](../purges/k106-abandoned-delete.md)). A renamed strip has only founders, so no tile waits.

**Cost.** It also refuses if the joins have ended, which the cluster state does not show. A strip that 0971154d has left like this waits as before, until it is renamed.

**Tests.** `TestLostTilesAreRemovedOnlyIfTheirWritesAreAbandoned`, and `join_after_abandonment_waits.py`, which runs the five tiles of the symptom as processes and fails at 0971154d.
