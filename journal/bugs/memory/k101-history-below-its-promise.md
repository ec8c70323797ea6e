# K101: `atVersion` kept less history than promised under a small memory limit

**Found by** a model-run comparison of the promises with those of release 94a9312.

**Symptom.** With `GOMEMLIMIT=96MiB` and 17 MB/s of overwrites, all 107 reads of a version that was 2 s old got `not_found`, although less than 64 MiB had been replaced since.

**Cause.** Commit fbf1753 limited the history to an eighth of the memory limit, and reworded the promise. The history had taken 60 MiB for 1.5 MB of live data, and so caused refusals ([K52](k52-state-above-memory-limit.md)).

**Fix.** The history has its full size under every limit. It keeps a replaced state only if a view of its strip was taken while that state was current, since nothing else can read it.
A purge is still recorded, so a purged cell is removed no earlier than before.

| 20 s of that load | Before: served, refused writes, history | After |
|---|---|---|
| on a private strip | 0 of 51, 0, 12 MiB | 53 of 53, 0, 0.03 MiB |
| on a shared strip | 0 of 56, 0, 12 MiB | 37 of 37, 244 of 812, 52 MiB |

**Rejected.** Keeping only the versions that a client has seen would end those refusals too. But the neighbour may have reported a version, and no message says so.

**Cost.** Fast overwrites of a shared strip can take a small node to its memory limit. It then refuses writes until enough of the history has expired, which takes at most 6 s and a collection.

**Tests.** `TestAtVersionIsServedUnderASmallMemoryLimit` and `TestHistoryOmitsStatesThatNoViewIncludes`. The latter replaces `TestHistoryTakesASmallShareOfTheMemoryLimit`, with the same load and a stricter limit.
