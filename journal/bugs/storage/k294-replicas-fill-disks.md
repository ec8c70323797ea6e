# K294 and K322: the controller fills disks

**Found by** independent model-run tests of replicas and of regressions, on real processes.

**Symptom.** With disks 60% full, a lost site's temporary replicas filled all others, and 24 of 24 tiles stayed down after its return (K294).
The balancer filled a 20 MB disk with 25 MB tiles again and again (K322).

**Cause.** No report had the disk space. A full disk also stops the revision that would free it.

**Fix.** A node reports its free space, its directory's size, and that directory's peak: four times its logs, plus up to 40 MiB. Nodes of a machine on one device share the free space.
No repair, move, return or temporary replica goes where the peak would not fit, and status names the shortage. A node whose peak no longer fits loses temporary replicas, and gets none for 5 minutes.

**Failed attempt.** Owners reported a log's size only every 10 s. They now do so once it has grown by half.
And removed replicas stayed on the disk until the next checkpoint, which was due only after more writes than the disk had space for. A node now begins it while it still fits.

**Cost.** A tile stays at two replicas where the third would have fitted only until a later checkpoint, except as in [K353](k353-repair-blocked-although-it-fits.md). A node of the previous release reports no disk, and counts as having enough.

**Limit.** The removal is a write. If another program fills the disks of both running sites before the controller has acted, space must be freed there.

**Tests.** `TestRepairWaitsForDiskSpace`, `TestTemporaryReplicasYield`, `TestYieldedReplicasLeaveALowDisk`, `TestBalancerSkipsASmallDisk` and `TestDiskSpaceCountsTheDirectory`.
