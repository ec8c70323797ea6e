# K15: a second operator's file reverted the first one's change

**Found by** an independent model-run test of the limits that the journal admits.

**Symptom.** A file that was edited from generation 1 was applied after another generation 2, and reverted it with exit status 0. With `--delete-data` it deleted the first operator's tile.

**Cause.** The refusal depended on the controller's memory of an earlier conflict. A restart lost that, and a file with a higher number never caused one.

**Fix.** `topology get` writes `base_generation`, and `apply` refuses a file whose base is not the current generation. For a file without a base, the stored hashes of the last
generation's reversals also cover their values and entries: `apply` refuses a file that restores one, or removes an entry that the generation changed.
An exact rollback passes both checks, and `--revert` overrides them. For a generation with over 1,024 hashes, a sum of all changes recognizes the rollback.

**Failed attempts.** At first only a file that kept none of the last generation's changes was refused, so it passed if both operators had made one equal edit. A later test
deleted a tile with a file that was two generations old: its removal of an overlap did not match the reversal of that overlap's calibration.

**Cost.** An output of `get` serves for one `apply`, and an earlier release rejects its new property. Without a base, removing something that the last generation added or changed takes the flag.

**Limit.** A file without a base is compared with the first 1,024 hashes of the last generation only. It passes if it restores none of those, even if it lacks an earlier generation's change.
Keeping every generation's hashes would make nearly every removal need the flag.

**Tests.** `TestOutdatedFileIsRefusedWithoutAnEarlierConflict`, `TestPartialReversalNeedsAConfirmation`, `TestBaseGenerationDecidesWhetherAFileIsOutdated`,
`TestFileThatLacksAnEntryOfTheLastChangeIsRefused` and `TestOnlyAnEditOfThePreviousGenerationIsOutdated`.
