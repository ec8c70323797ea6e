# K423, K424: a duplicate of an expired claim committed once the cause of its refusal had ended

**Found by** a model that read the fix of [K380](k380-expired-claim-commits.md). Both were shown with the API server on a fake clock.

**K423.** Only a refusal within a reused tile's retry window was logged. A later one rested on that record, or on a shared route, without renewing it or waiting for its commit.
If the record was then forgotten or aborted, a duplicate passed, although the caller had sent the claim again under a new ID.

Each such refusal of an ID with a timestamp now renews the record and waits for its commit. Two details keep that from harming other producers. The record does not apply to
one that has routes, since each renewal raises its stamp. Its age is the retention, unless a shared route may have admitted the ID, since the time of the last refusal would be near 0.

**K424.** The refusal of an ID without a timestamp ends with the window, and nothing is logged. Its age nevertheless told a caller behind a proxy that it could use a new ID. That age is now 0.
A record for each such ID was rejected: it would fill the table of producers, and the next window's end would have the same problem.

**Cost.** Behind a browser or proxy, such a request without a timestamp has an unknown outcome. The Go and TypeScript clients use no such ID.

**Tests.** `TestEachRefusalOfAnIDOutlastsTheRecordThatCausedIt`, `TestExpiryOfAnIDWithoutATimestampPermitsNoRenewalBehindAProxy`.
