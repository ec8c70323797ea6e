# K341: adding a TTL unsettled overlaps for that long

**Found by** an independent model-run check of histories, in the first fix of [K264](k264-age-starts-again.md). No release had it.

**Symptom.** An apply gave `ttl_ms` to a field with an older value. Its overlaps were unsettled for the whole TTL, although `topology diff` calls the step safe.

**Cause.** Such a value counts its TTL from the apply, but became overdue by its write's timestamp.

**Fix.** Every node notes when it sees a field gain a TTL, and no value is overdue before one TTL from then. The time is not stored. A node that restarts within that TTL
goes by the timestamps again, which errs towards unsettled.

**Test.** `TestAddedTTLCountsFromItsApply`.
