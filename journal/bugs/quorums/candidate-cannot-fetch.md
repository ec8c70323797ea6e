# A candidate that could not fetch kept its tile without an owner

**Found by** an independent model-run test of [two sites](../health/large-datagrams-between-two-sites.md), on real processes.

**Symptom.** The path to a tile's preferred node dropped large datagrams. After a restart of its owner, the tile had none for the rest of the run, although two replicas reached each other.

**Cause.** The preferred node lacked one batch, which is near enough to rank first. Its fetch failed, and it won each further round at once.

**Fix.** After a failed fetch a candidate waits 1 s and two failure timeouts, in which the others take their turns.

**Cost.** The failover still takes the 16 attempts of one fetch. A sole candidate pauses between fetches.

**Test.** `TestCandidateThatCannotFetchYields`.
