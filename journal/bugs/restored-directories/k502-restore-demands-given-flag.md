# K502: `snapshot restore` asked for a `--replace` that it had been given

**Found by** an independent model-run test of the fix of [K449](k449-restore-stops-unnamed-cluster.md), which had caused it.

**Symptom.** B had replaced A, and C was restored from B's snapshot with only `--replace A`. A restore of C's snapshot with `--replace C --replace A` was refused with "Add --replace A".

**Cause.** C lists A twice, as `Replaced` and in `EarlierReplaced`. `selectReplacedClusters` used up the flag at the first entry.

**Fix.** It considers each origin once. The restore still passes on both entries, whose addresses can differ.

**Cost.** None.

**Test.** `restore_demands_given_flag.py` in `test/knownbugs`.
