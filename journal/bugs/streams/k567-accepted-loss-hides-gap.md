# K567: a stream passed an accepted loss without a gap

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** A consumer stopped, and its tile acknowledged 10 writes on two replicas, which then lost their disks. After `accept-data-loss` the values returned from a neighbour. The resumed stream had neither them nor an error.

**Cause.** A cursor's checksum shows only a loss before its position. The log kept its `LogID`.

**Fix.** The epoch of the acceptance draws a new `LogID`, so every earlier cursor gets `GAP_OTHER_HISTORY`, as one that follows the lost writes already did.

**Cost.** With `allowGaps`, such a consumer begins again at the oldest retained change, and so can get changes twice.

**Related.** [K611](k611-stopped-tile-hides-gap.md) covers a tile that has stopped for a neighbour's writes, and [K612](k612-added-tile-hides-loss.md) a consumer without a cursor.

**Test.** `accepted_loss_hides_gap_in_stream.py`.
