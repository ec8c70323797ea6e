# K73: one unreachable neighbour stopped the purges of other strips

**Found by** an independent model-run test of agreement.

**Symptom.** After a cut, deleted keys of a tile's private strip stayed listed, and the idle node swept every millisecond.

**Cause.** A purged cell stays until the neighbour has acknowledged it. The sweep counted such cells against its step, so 256 of them used all of it, and a full step is followed by the next at once.

**Fix.** Only cells that advance count. A strip whose cells wait is tried again after 10 ms, or at the next tick if its neighbour fails. No cost.

**Test.** `TestPurgesThatWaitForANeighbourDelayNoOtherStrip`.
