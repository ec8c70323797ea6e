# Migrating stored format 1

Format 1 has one log for each node, with three replicas that may differ after a crash. Format 2 has one log for each tile. The
upgrade must keep every acknowledged write through a crash at any point and the loss of one disk, and the old executable must
not touch a converted directory. The rejected options were ruled out by reasoning, not built.

**Where the old data lives.**

| Option | Result |
|---|---|
| Keep the old files beside a new store | The old executable treats segments without a manifest as damage, sets them aside and starts empty, so no order of renames is safe. It also needs a second reader and a second deletion. |
| Append format 2 entries to the old store | The old executable accepts the headers, and rewrites the tail of the log before it meets an unknown entry. |
| **Rewrite the store as one format 2 checkpoint** | One rename of the manifest switches formats, with the code that installs every checkpoint. It costs a second copy on disk. |

The checkpoint holds each replica as a frozen entry, reduced to its epoch, extent and bytes. Fences are dropped: a version was only
issued under an epoch that had committed, so the greatest log's incarnation bounds all versions. Versions of format 1 have 42 bits of
count and those of format 2 have 34, so the first epoch is (incarnation + 1) × 256.

**Who splits a log.** Each replica could split its own copy, which needs no protocol. But an older epoch may end in aborted records, and
the comparison of tiles' logs could no longer tell. The old owner therefore adopts the greatest replica, and only it creates first epochs.
The old logs cannot change any more, so this needs no fence and no disk write. It waits for all three replicas, even where format 1 could
recover with one backup, since a first epoch needs all three anyway. It fetches a whole log rather than a suffix, because the tiles are
copied to two replicas in full right afterwards.

**Deletion** is asked for by the holder, once a second. An owner that announced it instead would have to remember whom it had told, and
would miss a format 1 directory that returns from a backup months later.

## What the tests found

- With a topology file that moved two tiles, the old owner refused to start, but the new preferred node created them empty: it had a
  format 1 log of its own, so it needed no `--bootstrap`. Every holder of a frozen replica now checks the file. If none of a moved tile's
  new replicas holds the old log, it is still created empty, while the old owner and its backups refuse to start.
- An election asked for its seed again only at its next retry, an eighth of the failure timeout. With `--failure-timeout 1m` a new
  cluster took 7.5 s to start. The migration now resumes the elections.

## Checks

`go test ./internal/core/migration` crashes each of the four nodes of `test/testdata/format-1-killed` at each of its disk operations,
438 points in all. Each is followed in turn by a restart, a power cut of all machines, a lost disk, and a return to the format 1 directory.
In one further run, a cluster of 120 tiles on six nodes was loaded by the first release, killed, and upgraded with one machine wiped: all
129,775 cells were identical, and the two kept directories grew by under 4%.
