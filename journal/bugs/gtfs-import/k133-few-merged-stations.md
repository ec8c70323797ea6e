# K133: `--extend` added stations that the first release had merged

**Found by** an independent model-run test of the importer, with 250 generated feeds of 5 to 14 stations.

**Symptom.** With the unchanged feed, `--extend` added tiles and overlaps to 56 of the 250 files of dc5f4d6, and exited with status 0.

**Cause.** Those files have no `stop_ids`. The merges were repeated only for five or more stations without a tile, and fewer counted as new.

**Fix.** The merges are repeated for fewer too. If they yield exactly the deployed tiles, the import is refused, and lists each tile's `stop_ids` label for a merged and for a new station.
It cannot decide by itself: a file in which a terminus was merged looks like one from before that terminus opened. All 56 files are refused, and gain no tile or overlap once they have the listed labels.

**Limits.** The merges cannot be repeated with a feed that has also gained stations, so extend such a file with its original feed first.
If all tiles are labelled and each is named exactly as its stop ID, the file is not recognised as one of dc5f4d6, and its lines are refused. That happened in 3 of the 56 when every stop's name was its ID, and in none otherwise.

**Cost.** A new station on the shortest track of a file without labels may need a label on its neighbour.

**Test.** `TestExtensionRequiresLabelsForAFewStationsThatMayBeMerged`, whose topology is the output of dc5f4d6.

**Gap.** An independent model-run test of this fix found that one tile added by hand disabled the refusal. A tile with neither a station nor a depot strip no longer counts as imported.
