# K143: `--extend` mistakes a new station beside merged ones

**Found by** an independent model-run test of the GTFS import.

**Symptom.** dc5f4d6 had merged four stations, and the feed gained a terminus. `--extend` exited with status 0 and added no tile. With two merged stations, those got tiles of their own.

**Cause.** A file without `stop_ids` labels does not record its merges, so the import repeats them on the present feed. A changed feed gives other merges.

**Fix.** A file in which a station was merged can equal one from before that station opened, so the import no longer guesses. It repeats the merges only with `--original-feed`.
Otherwise it refuses a station without a tile beside an unlabelled tile, and names the flag and the labels.
This replaces the check of [K133](k133-few-merged-stations.md).

**A gap in the fix.** The first version also accepted a station if a shorter track joined two stations that stayed single, since dc5f4d6 merged over the shortest tracks first. A merged station
thus got its own tile if the newer feed lengthened its track. It also got one if the feed lacked its tile's own station. Lengths now exclude no station, and an unlabelled tile without a station may have absorbed any.

A model-run test of that version found that closing one merged station also gave other merged stations tiles. The same change corrects that.

**A regression of the fix.** That test also found that one manual edit disabled both the refusal and `--original-feed`, so 7 or 8 merged stations got tiles from the unchanged feed.
The import took `name` and `stop_ids` labels on one merged tile for proof that all had labels, and a tile such as `yard.north` for proof of subdivided tracks.
Both inferences are deleted, and `--original-feed` now labels every tile with a station. A tile whose name equals its new `stop_ids` label still marks a file of dc5f4d6, whose lines have no IDs.

**Results of the first version.** dc5f4d6 imported the feeds of Barcelona's FGC and the New York subway without up to 6 random stations, and each file was extended with the whole feed.
Of 79 files with merges, 34 got wrong tiles before. With it all were refused, and right after one extension with `--original-feed`. Of 41 files without merges, 40 were extended as before, and one was refused.

**Cost.** A file with five or more merged stations needs the flag even with its original feed. Even if dc5f4d6 merged nothing, a new station needs a label on each unlabelled neighbour, and on each unlabelled tile whose station has closed.
That includes files with subdivided tracks, and those whose merged tiles 94a9312 has labelled. One extension with `--original-feed` adds the labels. A labelled tile refuses a changed `stop_id`.

**Limits.** The flag is trusted if the merges yield the deployed tiles.

**Test.** `TestNewStationGetsATileOnlyOnceMergedTilesHaveLabels`, `TestMergedStationGetsNoTileAfterItsTrackHasChanged` and `TestOriginalFeedIsRefusedIfItsMergesYieldOtherTiles`.
For the regression, `TestMergedStationGetsNoTileAfterAnotherTileIsEdited`, `TestOriginalFeedLabelsTheTilesWithOneStation` and `TestLabelledFileKeepsItsLinesIfStopIDsEqualTileNames`.
