# K340: the Go client's `ReadTile` dropped `OwnerUnconfirmed`

**Found by** an independent model-run test of the clients, which cut the owner off between two pages.

**Symptom.** The joined response had the flag false, although up to 90,001 of its 100,001 cells came from an unconfirmed owner.

**Cause.** `appendPage` kept the first page's flag. **Fix.** It is set if any page has it, at no cost. The TypeScript client joins no pages.

**Test.** `TestReadTileMergesPages`.
