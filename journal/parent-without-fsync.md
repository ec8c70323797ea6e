# A parent directory without fsync kept a node from starting

**Found by** a review of the storage. It was shown only with procfs, not with a file system that can hold a store.

**Cause.** `syncParents` skipped `EROFS` but not `EINVAL`, which fsync(2) returns for a file that does not support it.

**Fix.** It skips both. The data directory itself must still support fsync.

**Test.** `TestParentWithoutFsyncIsSkipped`.
