# K510: a TypeScript client's abandoned claim of two fields had no order to a later claim of one

**Found by** a model that read the client for the fix of [K489](k489-forwarded-claim-field-splits-producer.md). It was shown against a scripted node.

**Symptom.** A claim of two exclusive fields ended as unknown under the strip's producer of claims. The next claim wrote only the field that no expiry had shown to be exclusive, and went under the main producer,
so the first could still replace it. A claim of both fields likewise ruled out the abandoned attempts of only one of the two producers.

**Cause.** The choice of a producer assumed that all open attempts on a strip belong to one.

**Fix.** A producer other than that of claims is preferred if it has an open attempt on one of the request's fields. If the producer of claims has one too, the client first commits an empty request of it at the deciding tile.

**Cost.** One more commit, after a claim of unknown outcome.

**Tests.** The two that name K510 in `client/typescript/test/write.ts`.
