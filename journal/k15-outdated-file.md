# K15: a second operator's file reverted the first one's change

**Found by** an independent model-run test of the limits that the journal admits.

**Symptom.** A file that was edited from generation 1 was applied after another generation 2, and reverted it with exit status 0. With `--delete-data` it deleted the first operator's tile.

**Cause.** The refusal depended on the controller's memory of an earlier conflict. A restart lost that, and a file with a higher number never caused one.

**Fix.** `topology get` writes `base_generation`, and `apply` refuses a file whose base is not the current generation. For a file without a base, the stored hashes of the last
generation's reversals also cover their values and entries: `apply` refuses a file that restores one, or removes an entry that the generation changed.
An exact rollback passes both checks, and `--revert` overrides them. For a generation with over 1,024 hashes, a sum of all changes recognizes the rollback.

**Failed attempts.** At first only a file that kept none of the last generation's changes was refused, so it passed if both operators had made one equal edit. A later test
deleted a tile with a file that was two generations old: its removal of an overlap did not match the reversal of that overlap's calibration.

**Earlier generations.** A file agrees with the last generation by accident if that was empty or a rollback, or changed a value for the second time, and it then reverted the earlier ones.
The lineage now keeps hashes of every generation's reversals, without the old values. A file is refused if it reverts a change of one generation, makes another change, and keeps none from that generation on.
After a refusal, the third condition is dropped. A first version always dropped it, which would refuse one operator's ordinary edits.
The removal of a tile, and the overlaps and strips that go with it, no longer count as reverting an addition to it; that had refused the removal of two adjacent tiles in turn.
`calibrate`, `place` and `import-gtfs --extend` also dropped `base_generation`, and now keep it.

**An old base.** An independent model-run test of the operator's commands found the check of the base both too weak and too strict. A file passed as a rollback if its own edit appeared in no line of the
difference, as one of `backups`, or of an entry that the other operator had removed. A digest of the previous file now decides that. And one operator could not edit and apply the same file twice.
An old base is now refused only if the file reverts or replaces a later change, including one of `backups`, `node` or `fixed`. `TestOldBaseIsAcceptedOnlyWithEveryLaterChange` shows both.

**Cost.** Changing one property twice takes a new `get`, and an earlier release rejects the new property. Without a base, removing something that a generation added takes the flag, or a generation of its own.
The hashes take up to 40 KiB of the cluster state, in a JSON property that earlier commits ignore.

**Not fixed.** A file without a base passes, with a warning for each reverted change, if it keeps the last generation's changes and lacks an earlier one, or if all that the difference shows is one generation's reversal.
That takes two operators who make the same edit, or an edit that appears in no line of the difference. The file is then byte for byte the one with which a single operator removes
a machine that was added earlier, or adds one again, so refusing it would break those procedures.
Of the generations that an earlier release applied, only the last is known.

**Tests.** `TestOutdatedFileIsRefusedWithoutAnEarlierConflict`, `TestPartialReversalNeedsAConfirmation`, `TestBaseGenerationDecidesWhetherAFileIsOutdated`,
`TestFileThatLacksAnEntryOfTheLastChangeIsRefused`, `TestFileThatLacksAnEarlierGenerationIsRefused`, `TestConsequencesOfRemovingATileAreNoReversal`, `TestCommandsThatRewriteAFileKeepItsBaseGeneration` and `TestOnlyAnEditOfThePreviousGenerationIsOutdated`.
