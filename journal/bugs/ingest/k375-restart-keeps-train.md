# K375: after a restart, `ingest` kept a train that had ended on a route without a line

**Found by** an independent model-run test of the fix of [K357](k357-failed-feed-loses-train.md). No release had it.

**Symptom.** A train changed to a depot route, `ingest` restarted, and the train left the feed. It was never deleted.

**Cause.** A listing without a line counted only if its feed had placed the train in this run.

**Fix.** It counts for a stored reading too, until a feed lists the train on a line. From then on only such a feed's listings count.

**Cost.** A train that left between two runs is deleted only after a bus with its id has left too. It expires as before.

**Test.** `TestRestartedIngestDeletesATrainOnceItsFeedOmitsIt`.
