# A node exited if its files were deleted during an allocation

**Found by** a model-run review of the storage, and shown on real processes by deleting a node's files whenever `manifest.tmp` existed.

**Symptom.** The node exited instead of rewriting its files.

**Cause.** The open of the new segment or the rename of the new manifest failed with `ENOENT`, which counted as a disk failure. The node exited, although its memory may hold the last copy.

**Fix.** Both failures leave the store unchanged, so they are retryable. The file check then finds the damage, and the node rewrites its files. It survived 30 such deletions.

**Cost.** None is known.

**Test.** `TestFilesDeletedDuringAnAllocationOrCheckpointAreRewritten`.
