# K313: one hung feed delayed the others

**Found by** an independent model-run test of the feeds.

**Symptom.** While one server never answered, another feed's trains were up to 40 s behind.

**Cause.** A round waited for all fetches, each with a timeout of 30 s.

**Fix.** Each source is polled on its own. A round begins at most 1 s, or half an interval, after its first result. The same case is now at most 2 s behind.

**Cost.** A slow feed gets a round and a report of its own.

**Test.** `TestIngestWritesAFeedWhileAnotherHangs`.
