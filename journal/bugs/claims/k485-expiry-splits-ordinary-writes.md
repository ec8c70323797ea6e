# K485: a TypeScript client's ordinary write replaced its later, acknowledged one

**Found by** an independent model-run test of the fix of K429, which caused it.

**Symptom.** At a tile that was added under a used name, a write that a proxy had delayed replaced the client's next write of that key. A write with a check on another strip was refused for 10 s. No field was exclusive.

**Cause.** The tile expired the writes of any field that was added later, with the mark of a forwarded claim. The client took the field for exclusive, and gave it a second producer with no order to the first.

**Fix.** That expiry applies only to exclusive fields again.

**Rejected.** Without the mark, a client takes the expiry for the end of its whole ID, although the tile would still admit that ID's delayed writes of other fields.

**Cost.** K429 stays open for a field that becomes ordinary, which needs two reused tile names, a reused strip and a reused field.

**Test.** `TestAddedTileExpiresAnOrdinaryWriteWithoutTheMarkOfAClaim`. The finder's script passes on real processes in both forms.
