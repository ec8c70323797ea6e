# K333: a former holder's guarded write committed after a restore

**Found by** an independent model-run test of the operator's tools, on real processes.

**Symptom.** A restore brought back a claim that had since passed to another train. Before `reset-claims`, the deciding tile refused a check of
that claim alone, but accepted the same check beside an ordinary write.

**Cause.** `checkClaim` looked only at claims, and a request with an ordinary write is none.

**Fix.** It tests every key of an exclusive field for a lost claim and for an unfinished takeover, with [K261](k261-checks-of-a-lagging-copy.md).

**Cost.** Guarded writes wait for `reset-claims` too.

**Test.** `TestRestoredClusterBlocksGuardedWrites`.
