# K107: a retry committed again on the successor of a tile that 94a9312 had removed

**Found by** an independent model-run test of [removals before the upgrade](removals-before-upgrade.md).

**Symptom.** 94a9312 removed a tile with all its strips, and the name was reused after the upgrade. The retry of a committed request then replaced a later write.

**Cause.** Stored format 3 lists a removed tile only until its replicas have learned of the removal, so the successor counted as the first tile with its name.

**Fix.** If an earlier format has applied any generation, the first one after the upgrade stores its time. Each tile that is added from then on, and has no known predecessor, begins with that time as its watermark.
That covers the IDs of both clients, unless the producer's clock was ahead by more than the ID's age at that generation.

**Cost.** One optional entry in the lineage of stored format 5. An ID with an earlier stamp gets `out_of_range` from such a tile, also if the name is new. Both clients then take a new ID.
If the clock of the node that received that generation was ahead, correct clocks get the same refusal until they pass that time.

**Tests.** `TestAddedTileRefusesProducersFromBeforeTheUpgrade` and `TestAddedTileAdmitsEarlierProducersWithoutAnUpgrade`.

**Still open.** The retry commits again if its stamp is above that time. So does one without a stamp, if the removal, the upgrade and the reuse all fall within its 10 minutes.
`retry_commits_after_removal_by_format_3.py` shows the second case, and the first with `--clock-ahead`.

**Failed attempt.** A build treated each such tile as a [successor without a final report](k85-retry-on-reused-tile.md). Both cases of the script passed. But on real processes, a tile with a name that had never been used
refused the first write of the ID `gateway`, and that of an ID stamped by a correct clock. The first refusal lasts 10 minutes and the second is permanent, for every tile that the cluster ever adds.
That breaks programs which follow the manual of 94a9312, so the attempt was dropped.

**No other fix avoids that.** Take two histories of 94a9312. In one, generation 2 removes the tile `depot`, which has committed a request R. In the other, the tile has another name and R was never sent.
Generation 3 then replaces the hashes of the reversal, and the logs are rewritten, so neither cluster stores the name. Both are upgraded, add `depot` and receive R.
The first must refuse R. For the second it is a valid first write to a new tile, for any ID. A refusal that covers all IDs in the first thus refuses all of them in the second.
