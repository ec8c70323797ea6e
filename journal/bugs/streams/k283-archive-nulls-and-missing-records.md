# K283: the archive stored 0 as null, and replay hid the cause of "no record"

**Found by** independent model-run tests of the archive.

**Symptom.** A `spread` or `sequence` of 0 was null, so SQL left it out of averages. Replay answered "no record" for a damaged journal and for a misspelled overlap.

**Cause.** The Parquet library stores the zero of an optional column as null. Only the archiver's recovery reported a journal's invalid end, and replay never checked the name.

**Fix.** Both columns are null only without a producer, or without several readings. Replay names a journal with an invalid end, also one that a recovery has moved to `damaged`, and an overlap that no segment has.

**What failed on the way.** At first such an overlap was an error. That also stopped a program that polls a right name before its watch has started: in a new archive, and, as K312's script showed, after an apply that adds the overlap. The archive cannot tell the two apart, so "no record" stays the answer, with its cause.

**Cost.** A misspelled name searches every segment. Files that are already written keep their nulls.

**Test.** `TestZeroIsNullOnlyWhereTheColumnDoesNotApply`, `TestReplayNamesADamagedJournal` and `TestReplayNamesAnOverlapWithoutAnyRecord`.
