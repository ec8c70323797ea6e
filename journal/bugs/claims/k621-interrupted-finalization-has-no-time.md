# K621: after an interrupted finalization, a restarted controller permitted a change of route

**Found by** an independent model-run test of [K255's fix](k255-retry-after-route-change.md), on real processes.

**Symptom.** The controller was cut off as it set the latch, and a later one completed the finalization. After a rolling restart, an exclusive field was removed and added again within seconds. A claim's retry then overwrote a later write.

**Cause.** A process that has started since the finalization dates it by the audit trail, and takes a missing entry for a cluster that began at version 7. `resumeFinalization` wrote none.
A trail that has dropped the entry, after 1,000 further commands, had the same effect. Nothing else reads that entry: the tiles' expiries count from the node's own `finalizedAt`, which a restart only makes later.

**Fix.** `resumeFinalization` writes the entry, without an author. A full trail without one gives the time of its oldest entry, which is not earlier.

**Cost.** After 1,000 commands within 10 minutes, a cluster that began at version 7 can also refuse such an apply, for at most 10 minutes from the start of its controller's process ([K642](k642-full-audit-trail-refuses-route-change.md)).

**Tests.** `TestInterruptedFinalizationFromVersion6CompletesByItself` and `TestFinalizationTimeOutlastsItsAuditEntry`.
