# K374: the TypeScript client yielded a large request's writes twice

**Found by** an independent model-run test of the fix of [K314](k314-change-exceeds-message-limit.md), which caused it.

**Symptom.** A request of 10,000 writes, just below 4 MiB, arrived as three changes. After a reconnection between them, `streamChanges` yielded 17,420 writes. The client of 0971154d did the same.

**Cause.** Every binary caller got fragments unless it set `whole_changes`, and only the new Go client did.

**Fix.** A call with the header `Connect-Protocol-Version` gets whole changes. connect-go and connect-es send it with each call and have no limit of 4 MiB, so the released clients need no change.

**Rejected.** Setting the field in the TypeScript client would have left both released clients broken.

**Cost.** A hand-written binary consumer without the header still gets fragments, like a gRPC one.

**Test.** `TestConnectLibraryGetsWholeChanges`.
