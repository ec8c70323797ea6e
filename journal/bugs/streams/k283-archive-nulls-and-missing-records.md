# K283: the archive stored 0 as null, and replay hid the cause of "no record"

**Found by** independent model-run tests of the archive.

**Symptom.** A `spread` or `sequence` of 0 was null, so SQL left it out of averages. Replay answered "no record" for a damaged journal and for a misspelled overlap.

**Cause.** The Parquet library stores the zero of an optional column as null. Only the archiver's recovery reported a journal's invalid end, and replay never checked the name.

**Fix.** Both columns are null only without a producer, or without several readings. Replay names a journal with an invalid end, also one that a recovery has moved to `damaged`, and fails for an overlap that no segment has.
The first version also failed for a right name before its watch had started, so an archive of less than 2 s still answers "no record".

**Cost.** A misspelled name searches every segment. Files that are already written keep their nulls.

**Test.** `TestZeroIsNullOnlyWhereTheColumnDoesNotApply`, `TestReplayNamesADamagedJournal` and `TestReplayOfAMisspelledOverlapFails`.
