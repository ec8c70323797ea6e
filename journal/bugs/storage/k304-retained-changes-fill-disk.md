# K304: retained changes keep a disk full

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** With 60 MB of retained changes and 30 MiB free on each disk, writes stopped after 2 s, for good.

**Cause.** A lack of space halved the retained changes once a second, but only a checkpoint frees their files, and none was requested. The check came with a disk write, so it ended once one was blocked.

**Fix.** The driver reports how much is free. The node drops what would keep a checkpoint from fitting, and requests one if that frees a third. A blocked write repeats the check, and is replaced by
the smaller checkpoint. The same run acknowledges all 9,344 writes.

**Cost.** A disk that another program fills for a moment can cost all of that node's retained changes at once. It copies them again from the other replicas.

**Tests.** `TestLackOfDiskSpaceFreesTheRetainedLogAtOnce` and `TestBlockedWriteIsReplacedByACheckpointWithoutRetainedChanges`.
