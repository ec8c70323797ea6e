# K173: failed reads of one tile stall a TypeScript client's writes of another

**Found by** an independent model-run test of the clients.

**Symptom.** A partition separates all replicas of one tile from those of another. A TypeScript client with `followsOwner: false` reaches a seed on each side, polls the first tile with `allowStale`
and writes the second. Its writes repeatedly take 1.9 s. Without the reads, none takes over 1 s.

**Cause.** `recordFailure` in `client/typescript/src/router.ts` penalises a URL for all tiles. A seed's `unavailable` error for one tile therefore moves the other tile's calls to the seed that cannot serve them.
This predates the [fix of K147](k147-reads-at-cut-off-node.md).

**Fix.** None was attempted, and the bug is open. A fix must limit the penalty to one tile when the node itself has answered.

**Test.** `test/knownbugs/journal/failed_reads_stall_other_tile.py` is expected to fail.
