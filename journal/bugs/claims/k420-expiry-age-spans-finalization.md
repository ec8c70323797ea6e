# K420: the age of an expiry permitted a new ID for a claim that had committed

**Found by** a model that read the code while it fixed [K389](k389-claims-at-reused-tile-before-finalization.md). No release had it.

**Symptom.** A producer that only claims, on a field that an apply had added, committed a claim just before the finalization. Its retry just after it was refused as expired,
with an age of a minute. A caller that has seen only that refusal may send the claim again under a new ID.

**Cause.** From version 7, a producer without routes expires if it is older than the tile's watermark. The age counted from the last forgotten request, but no claim before the finalization has a route.

**Fix.** The age counts from the finalization at the earliest, in the node's monotonic time. A process that starts later counts from its loading of the log, as before.

**Cost.** None. The retry still gets `out_of_range`.

**Test.** `TestExpiryAgeCoversAClaimFromBeforeTheFinalization`.
