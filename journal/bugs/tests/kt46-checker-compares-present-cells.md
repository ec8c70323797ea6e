# KT46: the checker of districts can require a write that the version lacks

**Found by** the randomized simulator (seed 88100062554). It is open.

**Symptom.** The checker reported against P3 that a district's copy counted as including an agreed version, but lacked a write of that tile.

**Cause.** That version was agreed at 11.208 s, with the digest that it had had since 10.76 s, and the write committed at 11.222 s. The version cannot hold it.
When the event was delivered, `InspectVersion` no longer found the version, and `listRequiredCells` took the tile's present cells instead. A print in that branch confirmed it.

**Why it is open.** Skipping such events would exempt them. The checker needs its own record of each version's cells, which was not built.

**Test.** `seed_with_forgotten_view` in `test/knownbugs` is expected to fail.
