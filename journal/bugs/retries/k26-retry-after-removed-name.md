# K26: the retry of a committed request was reported as refused

**Found by** an independent model-run check of request histories.

**Symptom.** A request committed, and its tile then left one of its strips. The retry got `not_found`, marked as refused, while other tiles showed the write.

**Cause.** The server resolved the names before the owner had looked up the sequence. A removed field, or one that was added again with another type, had the same effect.

**Fix.** A request with a sequence goes to the owner with its names and the pending refusal. The owner answers a known sequence as usual, and gives the refusal only to a new one.

A later independent model-run check found that the retry's superseded versions lacked the name of an origin that had joined the strip. It now comes from the strip's lineage
(`TestRetryNamesAJoinedOriginAfterItsTileHasLeftTheStrip`).

The name was still missing once the strip had been removed from every tile, because a result stores only an ID, and the strip's lineage is deleted with it.
The lineage now keeps the names of the last 4,096 origins that no tile or strip has. Storing names in each result would enlarge every write's record.
If a name is unknown all the same, as after a removal by an earlier release, the retry gets `out_of_range` and never a different result.

**Cost.** Such a refusal takes a confirmation of the owner. The names take up to about 80 KiB of the cluster state, and the result of a request with a sequence is decoded twice.

**Tests.** `TestRetryGetsItsFirstResultAfterItsNamesAreRemoved` and `TestRetryNamesAJoinedOriginAfterItsTileHasLeftTheStrip`.
