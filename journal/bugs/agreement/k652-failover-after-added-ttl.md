# K652: a failover unsettles a strip just after a TTL was added

**Found by** an independent model-run test of K613's fix, on real processes. [K563](k563-future-ttl-start.md)'s fix has caused it, and it is open.

**Symptom.** An apply added a TTL of 12 s, and the tile failed over to a backup whose clock was 5 s behind the controller's. The strip was unsettled for the whole TTL.

**Cause.** A tile ignores a TTL's start that is in its future. Only a node that owned a tile at the apply has a date of its own in its place.

**Why it is open.** Every node would have to note the date, which was not built. K563's fix stays, since that bug showed an overdue value as fresh and agreed.

**Test.** `failover_unsettles_added_ttl_of_slow_clock.py` is expected to fail.
