# K48: maintenance lost to sustained large writes

**Found by** independent model-run tests of the limits, the control plane and storage.

**Symptom.** A catch-up restarted for ever, `apply` never ended, and a log reached 36 times its live data. Frequent owner changes also let a log grow.

**Cause.** The catch-up, the preload and the log rewrite each had a fixed maximum rate. Each new owner began the rewrite again at its slowest pace.

**Fix.**

- A backup whose catch-up the trim has overtaken gets its next copy like ordinary records, outside the gossip budget. A [limit on the lag](k72-catch-up-exceeded-budget.md) has since replaced that.
- The trim waits for a lagging backup up to 8 times the live data. That limit had included the writes made during the rewrite.
- A preload also loads twice what has committed meanwhile.
- A rewrite carries what exceeds one step over to the next. While it is behind by half the live data and 4 MiB, writes are refused with `resource_exhausted`.
- A rewrite that a new owner inherits aims at 40 steps of up to 128 KiB, and fewer the longer the log is, [as far as the link permits](k94-inherited-rewrites.md).

**Cost.** Bulk writes above the rate of the rewrite must be retried. An overtaken catch-up competes with commits for the link.

**Tests.** `scenario/bulk_maintenance_test.go`.
