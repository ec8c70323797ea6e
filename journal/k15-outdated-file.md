# K15: a second operator's file reverted the first one's change

**Found by** an independent model-run test of the limits that the journal admits.

**Symptom.** A file that was edited from generation 1 was applied after another generation 2, and reverted it with exit status 0. With `--delete-data` it deleted the first operator's tile.

**Cause.** The refusal depended on the controller's memory of an earlier conflict. A restart lost that, and a file with a higher number never caused one.

**Fix.** The stored hashes of a generation's reversals now also cover their values. `apply` refuses a file that keeps none of the last generation's changes, restores at least
one entry, and is not exactly the previous generation. For a generation with over 1,024 hashes, a sum of all changes recognizes the exact rollback.

**Cost.** Removing what the last generation added, together with another change, takes two generations.

**What remains.** A file names no base. One that keeps a part of the last generation, or overwrites all of it with other values, is taken as intended and only warned about.

**Tests.** `TestOutdatedFileIsRefusedWithoutAnEarlierConflict` and `TestOnlyAnEditOfThePreviousGenerationIsOutdated`. A test that expected the outdated file to be applied now uses a partial reversal.
