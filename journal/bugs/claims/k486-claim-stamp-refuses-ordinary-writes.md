# K486: a TypeScript client kept a claim's stamp for a field that had become ordinary

**Found by** an independent model-run test of the fix of [K425](k425-advised-stamp-becomes-invalid.md). 0971154d has it too.

**Symptom.** After an exclusive field was added again as an ordinary one, the client's writes of it got `invalid_argument` for good.

**Cause.** The client remembered the field as exclusive, and kept the stamp that the deciding tile had advised. A tile turns a stamp above its range into an expiry only for a claim.

**Fix.** That of [K489](k489-forwarded-claim-field-splits-producer.md). A request of checks alone now also uses the producer of claims only if one of its fields is known to be exclusive.

**Rejected.** An expiry for ordinary writes would need the mark that caused [K485](k485-expiry-splits-ordinary-writes.md).

**Tests.** `typescript_claim_stamp_refuses_ordinary_writes.py`, and `client/typescript/test/write.ts`.
