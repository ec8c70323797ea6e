# A parent directory without fsync kept a node from starting

**Found by** a model-run review of the storage. It was shown only with procfs, not with a file system that can hold a store.

**Symptom.** The sync of the parent directories failed, which ends a start.

**Cause.** `syncParents` skipped `EROFS` but not `EINVAL`, which fsync(2) returns for a file that does not support it.

**Fix.** It skips both. The data directory itself must still support fsync.

**Cost.** None is known.

**Test.** `TestParentWithoutFsyncIsSkipped`.
