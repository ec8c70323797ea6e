# K79 remained between two sites, and under concurrent writes

**Found by** an independent model-run test of the fix of K79.

**Symptom.** If only the path from an owner to its backups dropped large datagrams, no batched write committed and there was no verdict. With four concurrent writers, the tile stopped for up to 24 s.

**Causes and fixes.**

- One partner on the owner's side of the path cleared the owner. The padded check now queries the backups of the tile that aborted.
- An abort requested that check only while a backup could commit, and one that had acknowledged no append for 850 ms could not. It now suffices that a backup answers probes.
- A check that had begun before the abort was padded only in part, found nothing and ended the padding. A wholly padded check now follows it at once.
- The successor had to fetch the uncommitted records from the old owner, over the same path. An owner with `packet_loss` now aborts them before it resigns.

**Cost.** Those records had an unknown outcome before too, but could still commit under the successor.

**Not covered.** [Owners on both sides of the path](large-datagrams-between-two-sites.md).

**Tests.** `TestTileLeavesANodeWhosePathToItsBackupsDropsLargeDatagrams`, `TestConcurrentLargeWritesDoNotDelayTheHandoverForDroppedDatagrams`, `TestAbortForSilentBackupsStartsACheckOfLargeDatagrams`.
