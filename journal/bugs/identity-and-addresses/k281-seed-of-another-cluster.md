# K281: a command wrote to another cluster of the same ID at a reused address

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** Without credentials, 30 of 30 `sheaf put --topology` went to a staging cluster that had taken the ports of one stopped node.

**Cause.** A new client adopted the identity of the first seed that answered.

**Fix.** Without credentials, `Connect` first asks up to nine seeds, and adopts the identity of their majority. If they differ and have none, it fails and names two of them. Every command connects that way.
The TypeScript client does the same before its first request, if it has several seeds and no token.

That still chose another cluster that had most of the addresses. A majority now decides only if its topology lists every seed that was asked. Otherwise the client waits for all answers,
and fails if they are of several clusters ([K453](k453-minority-of-seeds-wins.md)).

**No fix.** If only the other cluster answers, the client sees what it would see if its own had been created again, perhaps with fewer nodes than a stale file lists. If the other cluster lists every seed and has most of them,
it sees what it would if a node of an abandoned cluster had run on beside the new one. It must connect in both cases. A file has no identity, so only credentials can tell.

**Cost.** Up to nine small calls in `Connect`. It takes up to 1 s if half of the seeds are silent, or if one is and the topology spells a seed differently. Clusters with credentials pay nothing.

**Tests.** `TestClientJoinsTheClusterOfMostSeeds`, `TestClientJoinsNoMajorityThatLacksASeed`, `client/typescript/test/transport.ts` and `copy_has_most_addresses.py`, which is expected to fail with `--stopped`.
