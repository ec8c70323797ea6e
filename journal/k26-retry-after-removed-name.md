# K26: the retry of a committed request was reported as refused

**Found by** an independent model-run check of request histories.

**Symptom.** A request committed, and its tile then left one of its strips. The retry got `not_found`, marked as refused, while other tiles showed the write.

**Cause.** The server resolved the names before the owner had looked up the sequence. A removed field, or one that was added again with another type, had the same effect.

**Fix.** A request with a sequence goes to the owner with its names and the pending refusal. The owner answers a known sequence as usual, and gives the refusal only to a new one.

A later independent model-run check found that the retry's superseded versions lacked the name of an origin that had joined the strip. It now comes from the strip's lineage
(`TestRetryNamesAJoinedOriginAfterItsTileHasLeftTheStrip`).

**Cost.** Such a refusal takes a confirmation of the owner.

**Not fixed.** The name is still missing if the strip has been removed from every tile. The result stores only an ID, and the lineage is deleted with the strip.

**Test.** `TestRetryGetsItsFirstResultAfterItsNamesAreRemoved`.
