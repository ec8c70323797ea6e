# K281: a command wrote to another cluster of the same ID at a reused address

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** Without credentials, 30 of 30 `sheaf put --topology` went to a staging cluster that had taken the ports of one stopped node.

**Cause.** A new client adopted the identity of the first seed that answered.

**Fix.** Without credentials, `Connect` first asks up to nine seeds, and adopts the identity of their majority. If they differ and have none, it fails and names two of them. Every command connects that way.
The TypeScript client does the same before its first request, if it has several seeds and no token.

**Open.** If the other cluster has most of the addresses, or the only ones that answer, it looks like the same cluster created again. A file has no identity, and may be stale, so only credentials can tell.
Refusing at any disagreement would need every seed's answer, and would let one reused address stop all new clients.

**Cost.** Up to nine small calls in `Connect`, and up to 1 s if half of the seeds are silent. Clusters with credentials pay nothing.

**Test.** `TestClientJoinsTheClusterOfMostSeeds`, and `client/typescript/test/transport.ts`.
