# K453: a minority of the seeds overrode the majority

**Found by** an independent model-run test of the second fix of [K281](k281-seed-of-another-cluster.md), which caused it.

**Symptom.** Without credentials, a snapshot was restored on four of seven hosts, and the other three old machines returned. `put --topology` with the old file wrote to the old cluster five times of five.

**Cause.** Of several clusters, a client adopted the only one whose topology listed every seed. An old file's own cluster always does.

**Fix.** That rule is deleted in both clients. Seeds of several clusters are refused unless one has most of them and lists them all.

**Cost.** A new client fails while a copy of its cluster has most of its addresses.

**Tests.** `TestClientJoinsNoMajorityThatLacksASeed` and `client/typescript/test/transport.ts`.
