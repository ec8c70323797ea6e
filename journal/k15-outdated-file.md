# K15: a second operator's file reverted the first one's change

**Found by** an independent model-run test of the limits that the journal admits.

**Symptom.** A file that was edited from generation 1 was applied after another generation 2, and reverted it with exit status 0. With `--delete-data` it deleted the first operator's tile.

**Cause.** The refusal depended on the controller's memory of an earlier conflict. A restart lost that, and a file with a higher number never caused one.

**Fix.** The stored hashes of a generation's reversals now also cover their values. `apply` refuses a file that restores at least one entry and is not exactly the
previous generation, unless `--revert` confirms it. For a generation with over 1,024 hashes, a sum of all changes recognizes the exact rollback.

**Failed attempt.** At first only a file that kept none of the last generation's changes was refused. An outdated file passed if both operators had made one equal edit.

**Cost.** Removing a part of what the last generation added, or all of it together with another change, takes the flag.

**Limit.** A file names no base, and only the first 1,024 hashes of the last generation are known. A file that restores none of those entries is taken as intended: one that
gives each its own value is warned about, and one that has all of them but lacks an earlier generation's change is not noticed.

**Tests.** `TestOutdatedFileIsRefusedWithoutAnEarlierConflict`, `TestPartialReversalNeedsAConfirmation` and `TestOnlyAnEditOfThePreviousGenerationIsOutdated`.
