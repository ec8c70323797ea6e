# K487: a TypeScript client's delayed claim replaced its later, acknowledged one

**Found by** an independent model-run test of the fix of [K485](k485-expiry-splits-ordinary-writes.md). The fix of [K429](k429-added-tile-admits-forwarded-stamp.md) caused it.

**Symptom.** At a tile with a reused name, a proxy delayed an ordinary write and a claim. The client's next claim was expired and repeated under a new ID. The delayed claim then committed over it.

**Cause.** The expiry was not final. It skipped a producer that the tile knew, which the delayed ordinary write made true.

**Fix.** The fix of K429 is deleted.

**Cost.** K429 is open again.

**Test.** `typescript_claim_passes_own_expiry.py` in `test/knownbugs/journal`. No independent test has tried the deletion.
