# K3: a node acknowledged writes on a copy that was not durable

**Found by** an independent model-run test of the storage, with disks that lose their cache.

**Symptom.** Each machine in turn was restarted on a `cp -a` copy of its directory. After a power cut 10 s later, all manifests were empty.

**Cause.** `Open` synced only the segments at the end of the log. It assumed that a node had written, and so synced, the other files.

**Fix.** It syncs every live file, and the directory's parents up to the root of their file system, before it replays a block.

**Cost.** About ten more fsyncs at each start.

**Test.** `TestOpenMakesACopiedDirectoryDurable`. The model disk has no parent directories, so it does not cover those.
