# K484: the duplicate of an expired write committed once its shared route was present again

**Found by** `TestRandomRetriesCommitAtMostOnce`, with tables of 4 producers, in 1 of 800 seeds. It was not shown on real processes.

**Symptom.** A field became ordinary, and a shared route expired a write of it, which the client sent again under a new ID. The field became exclusive again, and a duplicate of the first attempt committed.

**Cause.** Unlike that of a forwarded claim ([K423](k423-refusal-ends-with-its-record.md)), this refusal is not logged, but its age permitted a new ID behind a proxy.

**Fix.** Its age is 0.

**Cost.** Behind a browser or proxy, such a write has an unknown outcome.

**Test.** `TestSharedRouteExpiresAnOrdinaryWriteWithTheAge0`.
