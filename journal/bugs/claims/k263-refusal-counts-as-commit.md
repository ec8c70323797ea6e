# K263: a request followed a refused claim

**Found by** an independent model-run test of the field properties, on real processes.

**Symptom.** At a tile that does not decide, a request committed although its `afterSequences` named a claim whose precondition had failed.
Other writes under the refused sequence got `already_exists`, which tells a client that withdraws a request that a copy has committed.

**Cause.** The deciding tile gives such a refusal a receipt, so that no delayed copy can commit. Only the retry of the same writes told it from a commit.

**Fix.** `isCommittedRefusal` recognizes the receipt by itself: it has no results, but the digest of a request with writes. It satisfies no
`afterSequences`, and other writes under its sequence get `aborted`.

**Cost.** A dropped receipt may have been a refusal, so a forwarded claim that names one gets `out_of_range`.

**Test.** `TestRefusedClaimDoesNotCountAsCommitted`.
