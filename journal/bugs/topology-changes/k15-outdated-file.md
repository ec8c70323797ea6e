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

**A third failure.** An independent model-run test of that fix deleted another operator's strip from every tile, with a file that had a base and removed one tile. The exemption for
the consequences of a removal was transitive, and so spread along the strip. All three failures had one cause: the check guessed the operator's intent from the sentences of the difference.

A file with a base is now checked without them, and with no exemption. The lineage records the generation that last changed each entry and property of the file, and a file may differ
from the cluster only where that is not after its base. This refuses exactly the files that conflict in a three-way comparison with the base or a later generation, so no safe rule
accepts more. The exemption for an exact rollback is gone too: an operator who repeats another's edit submits the same bytes. A base that the record does not cover is refused, where the earlier hashes were
truncated silently. For a file without a base, the consequences of a removal now end at the neighbouring tile.

Storing the earlier files would add a copy of the topology to the cluster state for each generation. Letting `apply` raise the base in the operator's file would modify its input.

**Cost.** With an old base, these take a new `get` or `--revert`: changing one property twice, a rollback, and removing an entry that has changed since, or whose overlaps have.
So does a base from before the upgrade or the last 8,192 changed properties, whose record takes up to 90 KiB of the cluster state. Also, an earlier release rejects the new property. Without a base, removing something that a generation added takes the flag, or a generation of its own.
The hashes take up to 40 KiB of the cluster state, in a JSON property that earlier commits ignore.

**Not fixed.** A file without a base passes, with a warning for each reverted change, if it keeps the last generation's changes and lacks an earlier one, or if all that the difference shows is one generation's reversal.
That takes two operators who make the same edit, or an edit that appears in no line of the difference. The file is then byte for byte the one with which a single operator removes
a machine that was added earlier, or adds one again, so refusing it would break those procedures.
Of the generations that an earlier release applied, only the last is known.

No rule for files without a base is both safe and compatible. Take any file that differs from the cluster in a property which some generation has changed. In one execution a single operator
has edited the current generation, and 94a9312 documents that as valid. In another, a second operator has edited a generation before that change. The request and the cluster's state are equal in both.
Accepting it loses the change in the second, and refusing it breaks the first.

The present rule cannot be loosened to any useful extent either. One simulated operator applied 5,966 random edits of a small topology without a base, in 300 histories. 159 were refused,
and 158 of those conflict with an earlier generation as their base, so accepting them loses a change in the second execution. The rule accepted 1,320 other files with such a conflict.
Closing K15 would thus refuse a quarter of those edits instead of 3%.

**Tests.** `TestOldBaseIsRefusedExactlyOnAThreeWayConflict` compares the decision with a three-way comparison, for random edits by three operators. The others are
`TestOutdatedRemovalOfATileDoesNotDeleteAStripOfOtherTiles`, `TestBaseOutsideTheChangeHistoryConflictsWithEveryEdit`,
`TestOutdatedFileIsRefusedWithoutAnEarlierConflict`, `TestPartialReversalNeedsAConfirmation`, `TestBaseGenerationDecidesWhetherAFileIsOutdated`,
`TestFileThatLacksAnEntryOfTheLastChangeIsRefused`, `TestFileThatLacksAnEarlierGenerationIsRefused`, `TestConsequencesOfRemovingATileAreNoReversal`, `TestCommandsThatRewriteAFileKeepItsBaseGeneration` and `TestOnlyAnEditOfThePreviousGenerationIsOutdated`.
