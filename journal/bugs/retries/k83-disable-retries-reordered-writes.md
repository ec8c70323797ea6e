# K83: with DisableRetries, an earlier write overwrote a later one

**Found by** an independent model-run test of the clients, with a proxy that stalls a connection.

**Symptom.** A write failed with an unknown outcome, the next was acknowledged on a new connection, and the first then replaced it.

**Cause.** `DisableRetries` also sent writes without a producer, so the tile could not refuse the late one.

**Fix.** Such a client has producers like any other. It names no `afterSequences`, since a failure is final and must not fail the requests behind it.

**Cost.** The tile keeps these producers for 10 idle minutes, and one key has at most 128 requests in flight.

**Test.** `TestAbandonedWritesDoNotOverwriteALaterBatch/DisableRetries`. `TestDisableRetriesReportsEachOutcome` no longer requires that there is no producer, which was the bug.
