# K375: after a restart, `ingest` keeps a train that has ended on a route without a line

**Found by** an independent model-run test of the fix of [K357](k357-failed-feed-loses-train.md), which caused it. It is open.

**Symptom.** A train changes to a depot route, `ingest` restarts, and the train leaves the feed. It is never deleted, and expires only if its field has a TTL.

**Cause.** A listing without a line counts only if its feed has placed the train in this run.

**What failed.** Counting such a listing for any stored reading fixed it. A second independent test then showed that a bus with the same id, in another command's feed, deleted a live train when it left.
That is worse, and 0971154d has it too, so the fix was undone. A stored reading does not name its feed, so a new process cannot tell the two cases apart.

A second attempt deleted such a reading only once it had expired, by a precondition. With a TTL of 5 s, the depot's script passed and the bus's failed: the train whose own feed had frozen was deleted instead of flagged.
A missing train is worse than an expired reading of one that has left, and a field without a TTL gains nothing, so this was not kept either.

Three more rules were checked against the two scripts, and not built:

| Delete the reading only if | Result |
|---|---|
| it is unchanged since the start, by a precondition, and older than `--max-age` | The live train stands at a platform with an unchanged timestamp, and is deleted. |
| this feed places other trains on that line | The bus's feed does. |
| the train left its route in this run | That is the present rule; the change can precede the start. |

Apart from a route's name, the new process gets the same stored cells and the same feed in both scripts. A fix therefore has to store the feed with each reading, in a field that imported topologies lack.
The position of an imported topology has a TTL of 2 minutes, so the remaining reading is flagged as expired.

**Tests.** `ingest_keeps_train_after_depot_run.py` is expected to fail, and `ingest_deletes_train_with_bus_id.py` must pass.
