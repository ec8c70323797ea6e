# K156: a busy wide strip with loops never purged

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** Four tiles shared a strip, with an overlap for each pair. While one rewrote 2,000 keys every second, the deletes of the others were still listed after 120 s. Nothing had failed.

**Cause.** The sweep skips a strip while one of its backlogs exceeds four steps, at least 1,024 cells, so that purges do not outrun their delivery. That count included writes that a broadcast had delivered.
On an overlap without rounds and outside the spanning tree, those leave the backlog only at the probe every 10 s, and a tile's backlogs were hardly ever all short at once.

**Fix.** The limit counts only the cells that cause a message: those that the overlap must deliver, and purged ones, for which digests are compared within 600 ms. No other purge rule uses the backlog's length.

**Cost.** One counter for each backlog. No format changes.

**Test.** `TestBroadcastWritesInBacklogDoNotDelayPurge`.
