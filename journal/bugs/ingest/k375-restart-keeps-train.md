# K375: after a restart, `ingest` keeps a train that has ended on a route without a line

**Found by** an independent model-run test of the fix of [K357](k357-failed-feed-loses-train.md), which caused it. It is open.

**Symptom.** A train changes to a depot route, `ingest` restarts, and the train leaves the feed. It is never deleted, and expires only if its field has a TTL.

**Cause.** A listing without a line counts only if its feed has placed the train in this run.

**What failed.** Counting such a listing for any stored reading fixed it. A second independent test then showed that a bus with the same id, in another command's feed, deleted a live train when it left.
That is worse, and 0971154d has it too, so the fix was undone. A stored reading does not name its feed, so a new process cannot tell the two cases apart.

**Tests.** `ingest_keeps_train_after_depot_run.py` is expected to fail, and `ingest_deletes_train_with_bus_id.py` must pass.
