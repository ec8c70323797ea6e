# K341: adding a TTL unsettled overlaps for that long

**Found by** an independent model-run check of histories, in the first fix of [K264](k264-age-starts-again.md). No release had it.

**Symptom.** An apply gave `ttl_ms` to a field with an older value. Its overlaps were unsettled for the whole TTL, although `topology diff` calls the step safe.

**Cause.** Such a value counts its TTL from the apply, but became overdue by its write's timestamp.

**Fix.** The topology's lineage stores when a field gained its TTL, and no value is overdue before one TTL from then. That needs cluster version 7.

**What failed on the way.** The first fix kept that time in each node's memory. A second independent test restarted one node within the TTL, and 111 of 137 reads were unsettled.

A third found that a restore kept the target's starts. It now takes only the source's, since the target's would keep old values fresh.
A TTL that only the target has starts with the restore, as it would with an apply (`restore_adds_ttl_and_unsettles_strip.py`).

**What is left.** Cluster version 6 cannot store the start. One in memory is lost at a restart, and is too late at a node that learns of the apply late,
which would keep values fresh beyond their TTL. `apply` and `snapshot restore` therefore [refuse](../../decisions/applies-before-finalization.md) to add a TTL there.
After 0971154d has added one, nothing tells such a value from an overdue one, and the overlaps stay unsettled; see `added_ttl` in `test/knownbugs`.

**Tests.** `TestAddedTTLCountsFromItsApply`, `TestRestoreAddsATTLOnlyAfterTheFinalization` and `TestRestoreTakesTTLStartsOnlyFromTheSource`.
