# K94: inherited log rewrites filled a slow link

**Found by** an independent model-run test of the fix of K48.

**Symptom.** A drain of a node with 16 tiles of 2 MB, on links of 10 Mbit/s, made small writes end as unknown.

**Cause.** Each log rewrite that a new owner inherited took steps of up to 128 KiB in the class of the commits. The bound applied to each tile, and a drain or failover starts all of them at once. The steps after a mass deletion had the same defect.

**Fix.** The part of a step that clients' writes have not earned comes from one window for the node, `link.MaintenanceWindow`. It starts at 2 KiB, grows while steps commit promptly, and is halved when one takes 25 ms longer than the fastest of its log rewrite.

**Cost.** Such log rewrites take longer on a slow link, or when a node has many at once.

**Test.** `TestInheritedLogRewritesDoNotDelayWritesOnASlowLink`.
