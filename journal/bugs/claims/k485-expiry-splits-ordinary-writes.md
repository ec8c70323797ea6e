# K485: a TypeScript client's ordinary write replaced its later, acknowledged one

**Found by** an independent model-run test of the fix of K429, which caused it.

**Symptom.** At a tile that was added under a used name, a write that a proxy had delayed replaced the client's next write of that key. A write with a check on another strip was refused for 10 s. No field was exclusive.

**Cause.** The tile expired the writes of any field that was added later, with the mark of a forwarded claim. The client took the field for exclusive, and gave it a second producer with no order to the first.

**Fix.** That expiry was first restricted to exclusive fields, which left [K487](k487-claim-passes-own-expiry.md) and [K488](k488-former-claim-field-splits-producer.md). It is now deleted.

**Rejected.** Without the mark, a client takes the expiry for the end of its whole ID, although the tile would still admit that ID's delayed writes of other fields.

**Cost.** K429 stays open.

**Test.** `TestAddedTileExpiresAnOrdinaryWriteWithoutTheMarkOfAClaim`. The finder's script passes on real processes in both forms.
