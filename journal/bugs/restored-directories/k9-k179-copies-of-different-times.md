# K9 and K179: directories of different times passed for a right restore

**Found by** independent model-run tests of backup and restore.

**Symptom.** A directory that a restore left out [undid it](k9-later-directory-at-restore.md), and a restored tile [served a part of a request](k179-split-request.md) until it heard from its neighbour.

**Cause.** Both earlier arguments that no fix exists compared executions with the same bytes. A copy's files [differ from the original's](k286-restore-revives-tokens.md) in their inodes.

**Fix.**

- K9: copies in two failure domains beside an original wait for the operator, also if the original has excluded one. A copy counts as rolled back, so a later topology does not reach it.
- K179: the epoch of a restore begins with a record that keeps the tile from serving until it holds a view of every member of its strips. A write that its log lacks then stops it first.
  The record is an acceptance up to the timestamp 1, and needs [cluster version 7](../../decisions/cluster-version-7.md).

**No fix.** Block-level images, and copies from a release without the marker, on hosts whose records were lost or rolled back too. The earlier arguments hold for them, and the scripts show both with `--image`.
A copy without a marker is, to the node, the directory that an earlier release has just left, which an upgrade must serve. File times cannot decide, since that directory may have been moved at any earlier date.

A cluster at version 5 has no such record, and keeps K179. At version 6 only the process that first owns the tile waits. No fix can be complete there: any later owner may run the earlier release, so the log may hold
nothing that this would misread, and it serves without the wait whatever the log holds. A mark outside the log would bind only owners on this release, and only on the machines that were restored.

**Cost.** After a restore, one absent tile keeps the others of its strips waiting until it returns or `accept-data-loss` runs.

**Tests.** `TestDirectoryThatWasNotRestoredWinsNoElectionAgainstCopies`, `TestRestoredTileWaitsForEveryMemberOfItsStrips`, `TestVerifiedRestoreNeedsNoNeighbourAgain`,
and the scripts `later_directory_undoes_restore.py` and `rolling_copy_splits_request.py`.
