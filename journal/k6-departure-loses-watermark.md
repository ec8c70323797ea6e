# K6: a purged value returned after tiles left its strip

**Found by** two independent model-run tests, of agreement and of the operator's commands.

**Symptom.** Two tiles purged a delete while a third, which held the value, was cut off. A new tile joined, and the two left. After the heal the remaining tiles agreed on the deleted value.

**Cause.** Only a tile's watermark records a purged delete. A leaving tile passed on its cells, but nothing made a remaining tile reach its watermark.

**Fix.** A leaving tile's last bound carries its watermark. The receiver asks the strip for that watermark, and accepts the bound only after it has committed it and the
digests have matched again. It then holds no dead write and rejects each that arrives.

**Rejected.** Waiting for the lower of both cutoffs needs no new meaning of a bound, but stops every departure while any tile of a strip with deletes is unreachable.

**Cost.** A departure waits for the whole strip if the remaining tile's watermark is lower, as after a join during a partition. `--abandon-writes` skips that wait, and
can then still lose the deletes. The encoding is unchanged: a last bound of 94a9312 has a higher timestamp, which only waits longer. A receiver of that release does not wait.

**Tests.** `TestDepartureWaitsUntilRemainingTileRejectsPurgedValue`, and `TestDepartureDoesNotWaitForUnreachableTileIfWatermarksAreEqual` for the cost.
