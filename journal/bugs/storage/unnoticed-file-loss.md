# K2: a running node did not notice the loss of its files

**Found by** an independent model-run test of the storage.

**Symptom.** The directories of three running nodes were deleted or damaged in turn, each after `redundancy restored`. A restart then lost every write.

**Cause.** Only `Open` read the files, and appends succeed on a file that has no name.

**Fix.** Two checks compare the directory with what the next `Open` must find (`storage/check.go`).

| Check | When | Finds |
|---|---|---|
| The path, the manifest, and each file's header, size and inode | Each second, and before the node reports redundancy | A deleted, renamed, replaced or unmounted directory; a deleted, replaced, truncated or rolled-back file |
| Every checksum | Continually at 4 MiB/s, with 3 s between passes. Passes that bypass the page cache average 64 KiB/s | Changed bytes and bad sectors |

A node whose directory is gone exits. Files are named relative to the directory's descriptor, so until then it cannot change a replacement.
For damaged files it does not exit, since its memory may hold the last copy. It reports no redundancy, and its disk writes wait
until it has written a checkpoint, a segment and a manifest that depend on no earlier file.

**Limit.** No check can see a changed byte before it reads it, so such damage stays unnoticed for up to one pass.

**Cost.** The reads above, and a pause of the node's writes for one checkpoint after damage.

**Tests.** `storage/check_test.go` and `daemon/disk_check_test.go`.
