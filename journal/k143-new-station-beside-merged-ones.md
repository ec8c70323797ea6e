# K143: `--extend` mistakes a new station beside merged ones

**Found by** an independent model-run test of the GTFS import.

**Symptom.** dc5f4d6 had merged four stations, and the feed gained a terminus. `--extend` exited with status 0 and added no tile. With two merged stations, those got tiles of their own.

**Cause.** A file without `stop_ids` labels does not record its merges, so the import repeats them on the present feed. A changed feed gives other merges.

**Fix.** A file in which a station was merged can equal one from before that station opened, so the import no longer guesses. It repeats the merges only with `--original-feed`.
Otherwise it refuses a station without a tile beside an unlabelled tile, and names the flag and the labels. It accepts the station if the file has subdivided tracks or the labels of repeated merges,
or if a shorter track joins two stations that stayed single, since dc5f4d6 merged over the shortest tracks first. This replaces the check of [K133](k133-few-merged-stations.md).

**Results.** dc5f4d6 imported the feeds of Barcelona's FGC and the New York subway without up to 6 random stations, and each file was extended with the whole feed.
Of 79 files with merges, 34 got wrong tiles before. Now all are refused, and right after one extension with `--original-feed`. Of 41 files without merges, 40 are extended as before, and one is refused.

**Cost.** A file with five or more merged stations needs the flag even with its original feed. A new station on the network's shortest track needs a label on each unlabelled neighbour.

**Limits.** The flag is trusted if the merges yield the deployed tiles. A merged station still counts as new if the newer feed lacks its tile's own station, or makes its track longer than one that was not merged.

**Test.** `TestNewStationGetsATileOnlyOnceMergedTilesHaveLabels` and `TestOriginalFeedIsRefusedIfItsMergesYieldOtherTiles`.
