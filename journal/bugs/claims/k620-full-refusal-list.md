# K620: a full list of logged refusals fails a new client's first write

**Found by** an independent model-run test of [K480's fix](k480-duplicate-of-expired-write.md), on real processes. That fix has caused it. Open.

**Symptom.** A tile with a reused name had refused the first IDs of 66,000 clients within a minute. A new TypeScript client's first write then failed as unknown. It had no effect.

**Cause.** Each such refusal is logged and kept for 10 minutes, so that a duplicate cannot be forwarded as a claim. A full list answers with the age 0, which forbids a client behind a browser or proxy to resend under a new ID.

| Option, none of them built | Objection |
|---|---|
| Forget the oldest refusals early | Their duplicates can commit again, which is K480. |
| Log one bound for all further IDs | It must refuse their forwarded claims too, so one stamp from a wrong clock expires every such producer. It would be a new stored meaning. |
| Answer `unavailable` while the list is full | Go clients, which the age 0 does not stop on a direct connection, would fail too. |
| Undo K480's fix | A write that commits twice is worse than a truthful error. |

**Test.** `full_refusal_list` in `test/knownbugs` is expected to fail.
