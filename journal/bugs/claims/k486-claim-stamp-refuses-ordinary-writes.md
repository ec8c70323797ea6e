# K486: a TypeScript client keeps a claim's stamp for a field that has become ordinary

**Found by** an independent model-run test of the fix of [K425](k425-advised-stamp-becomes-invalid.md). It is open, and 0971154d has it too.

**Symptom.** After an exclusive field was added again as an ordinary one, the client's writes of it got `invalid_argument` for good. The Go client recovers.

**Cause.** The client remembers the field as exclusive, and keeps the stamp that the deciding tile has advised. A tile turns a stamp above its range into an expiry only for a claim.

**Not tried.** An expiry for ordinary writes would need the mark that caused [K485](k485-expiry-splits-ordinary-writes.md). The client could instead forget the field at this refusal, but must then order its two producers.

**Test.** `typescript_claim_stamp_refuses_ordinary_writes.py` is expected to fail.
