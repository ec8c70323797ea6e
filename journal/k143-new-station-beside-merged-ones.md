# K143: `--extend` mistakes a new station beside merged ones

**Found by** an independent model-run test of the GTFS import.

**Symptom.** dc5f4d6 had merged four stations, and the feed gained a terminus. `--extend` exited with status 0 and added no tile. With two merged stations, those got tiles of their own.

**Cause.** A file without `stop_ids` labels does not record its merges, so the import repeats them on the present feed. A changed feed gives other merges.

**Not fixed.** No fix has been tried beyond that of [K133](k133-few-merged-stations.md). An extension with the original feed adds the labels.

**Test.** `test/knownbugs/upgrade/extension_misses_new_station.py` is expected to fail.
