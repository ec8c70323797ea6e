# K348: a running node's copy kept a valid marker

**Found by** an independent model-run test of [the marker](k286-restore-revives-tokens.md).

**Symptom.** A running node was copied, and later overwritten with `cp -a BACKUP/. DIRECTORY`, beside one empty disk. 20 acknowledged writes vanished, as in [K253](k253-old-copy-beside-empty-disk.md).

**Cause.** The marker got a new inode only at a start. The copy therefore had the present one, and an overwrite keeps the inode.

**Fix.** The node replaces the marker within 50 ms of a read, which the access time shows, and also every 10 s and when it stops.

| Option | Why not |
|---|---|
| A new marker with each commit | Two more fsyncs for each |
| Compare the change time | `chown` changes it too, and `rsync` skips an unchanged file |
| A symbolic link, which `cp` replaces | `rsync` skips that too, and some backup programs follow it |
| inotify | A user has 128 instances by default |

**Failed on the way.** A replaced node must not change its directory, and so replaces no marker.

**A crash before the next replacement.** That is 50 ms after the copy, or 10 s if this leaves no access time: `noatime`, `O_NOATIME`, or a file system's snapshot. The copy then has the present marker, so only the overwrite itself can show.
The marker now has 16 KiB allocated beyond its end, and says so. `cp` truncates the file, which frees them. On loop devices with ext4 and XFS they outlasted `chown`, the recovery of a mounted image, and `e2fsck` or `xfs_repair`.
Other file systems, apart from tmpfs, get none: one that dropped them would make each power cut a restore.
An independent model-run test found the overwrite still unnoticed on ext4 with `bigalloc` or without extents, and on XFS with blocks of 16 KiB: the marker's own block passes for the reserve, or nothing can be reserved.
By the code, the same holds for a marker that is written on a nearly full disk. No fix was tried.

**No fix found** for a restore that skips the unchanged marker, as `rsync` does. Each remaining sign also appears without a restore:

| Sign | Also caused by |
|---|---|
| A segment's change time is after its modification time | `chown`, as by a container runtime, and a hard link |
| A segment was modified before it was born | A wall clock that steps back |
| The marker lists another inode for a segment | Nothing, but it misses `rsync --inplace`, and a segment that is newer than the marker, as under load |

A restore into an empty directory is always noticed.

**Cost.** Two fsyncs every 10 s and at a stop, and 20 calls of `stat` a second.

**Tests.** `TestCopyOfARunningNodeIsNoticedAfterAnOverwriteInPlace`. `TestCopyMarkerTellsACopyFromItsOriginal` has the overwrite. `copy_without_access_time_loses_writes.py` is expected to fail with `--skip-unchanged`.
