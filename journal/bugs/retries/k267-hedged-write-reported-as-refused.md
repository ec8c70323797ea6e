# K267: a hedged gRPC write was reported as refused, and was applied

**Found by** an independent model-run test of the manual's caveats, with `@grpc/grpc-js`.

**Symptom.** A deposed owner refused the first attempt while the second committed at the new owner. All 86 writes with `Sheaf-Outcome: refused` were stored.

**Cause.** Only later attempts carry `grpc-previous-rpc-attempts`, so a node cannot see that a first one is hedged.

**Fix.** For a write with a sequence from a gRPC library that can hedge, `unavailable`, `resource_exhausted` and "not the owner" report an unknown outcome, in `Write` and in `WriteStream`.
The `User-Agent` identifies those libraries. A later attempt without a sequence is never applied, so such writes keep their refusals.

**Rejected.** Refusing every later attempt would end the retry policies, which look the same. Omitting the mark for all of gRPC would change what released Go clients report behind a proxy.

**Permanent refusals.** They first kept their mark, so a hedged attempt could still commit if its precondition came to hold, or its name or token came to exist, between the two.

| Option | Result |
|---|---|
| Drop the mark of a failed precondition | Not built. Callers act on the code `failed_precondition`, whatever the mark. |
| Commit the refusal, as a deciding tile does | Not built. It would abort the producer's lower sequences in flight, and cost each lost race a commit. |
| Apply no later attempt of a write with a precondition | Chosen. It is the rule for writes without a sequence, and keeps every refusal of the first attempt true. |

A write without a precondition stays repeatable, and loses the mark also for `not_found`, `failed_precondition`, `unauthenticated` and `permission_denied`.
`WriteStream` had kept the mark of every request that was refused before its admission, since that dropped the sequence.

**Cost.** Those clients need a request with the same sequence to learn such an outcome, also without a hedging policy. Their retry policies no longer repeat a write with a precondition.

**Tests.** `TestWriteThatAHedgedAttemptMayCommitIsNotReportedAsRefused`, which had expected the mark for an unknown tile, `TestHedgedAttemptDoesNotMeetAPreconditionThatHasFailed`,
and `hedged_precondition_commits_after_refusal.py`.
