# K488: a TypeScript client's delayed ordinary write replaced its later, acknowledged one

**Found by** an independent model-run test of the fix of [K485](k485-expiry-splits-ordinary-writes.md). The fix of [K429](k429-added-tile-admits-forwarded-stamp.md) caused it.

**Symptom.** A tile with a reused name expired a client's first claim. The field was later added again as an ordinary one. A delayed request with it and another field replaced a later write of that other field.

**Cause.** The expiry made the client use a second producer for that field for good, with no order to its first.

**Fix.** The fix of K429 is deleted, so a tile does not expire the claims that it decides itself in that way.

**Elsewhere.** The expiry of a forwarded claim had the same effect: [K489](k489-forwarded-claim-field-splits-producer.md).

**Test.** `typescript_former_claim_field_splits_producer.py` in `test/knownbugs/journal`. No independent test has tried the deletion.
