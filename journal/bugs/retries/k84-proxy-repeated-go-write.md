# K84: a proxy's repetition applied a Go write twice

**Found by** an independent model-run test of the clients, behind nginx with `proxy_next_upstream non_idempotent`.

**Symptom.** One node committed a write, its response was lost, and a cut-off node refused nginx's repetition. The client applied the
write again under a new sequence, or reported it as refused if it had a precondition.

**Cause.** The client took a refusal to cover the attempt. It covers only one delivery.

**Fix.** If an HTTP request went to an address that the topology does not list, a transient refusal leaves the outcome unknown, and the retry keeps its sequence.
So do `not_found` and an unknown token: a second test showed `not_found` for a committed write, from a node that was cut off while the tile was added.
Any other refusal of the request's content counts, since it does not depend on which node answers.

**Cost.** Behind a proxy, a write that meets only transient refusals, an unknown name or an unknown token ends as `ErrUnknownOutcome`.

**A delayed copy.** If a proxy's first delivery was still in transit when the second failed its precondition, and the key then came to match, the first committed.
Both clients now withdraw such a write: they send its sequence without writes. Once that commits, no copy can. If it gets `already_exists`, a copy has committed, and a retry
returns its results. A fence with a higher sequence would need a third request to tell the two apart. The Go client does this only behind a proxy; the TypeScript client
always, since a browser repeats requests too.

That costs one commit for each failed precondition. If the withdrawal fails, as at a node of an earlier release, the outcome is unknown.

**Test.** `TestTransientRefusalThroughAProxyProvesNothing`, `TestDelayedCopyOfAFailedPreconditionMatchesTheOutcome`, and "a write that gets failed_precondition is …" in TypeScript.
