# K267: a hedged gRPC write was reported as refused, and was applied

**Found by** an independent model-run test of the manual's caveats, with `@grpc/grpc-js`.

**Symptom.** A deposed owner refused the first attempt while the second committed at the new owner. All 86 writes with `Sheaf-Outcome: refused` were stored.

**Cause.** Only later attempts carry `grpc-previous-rpc-attempts`, so a node cannot see that a first one is hedged.

**Fix.** For a write with a sequence from a gRPC library that can hedge, `unavailable`, `resource_exhausted` and "not the owner" report an unknown outcome, in `Write` and in `WriteStream`.
The `User-Agent` identifies those libraries. A later attempt without a sequence is never applied, so such writes keep their refusals.

**Rejected.** Refusing every later attempt would end the retry policies, which look the same. Omitting the mark for all of gRPC would change what released Go clients report behind a proxy.

**Open.** A permanent refusal keeps its mark, or no retry could ever learn it. A hedged attempt can still commit if its precondition comes to hold, or its name or token comes to exist, between the two.

**Cost.** Those clients need a retry with the same sequence to learn such an outcome, also without a hedging policy.

**Test.** `TestWriteThatAHedgedAttemptMayCommitIsNotReportedAsRefused`.
