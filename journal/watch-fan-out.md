# A large write with many watchers blocked the event loop

**Found by** an independent model-run test of limits. One write of 10,000 keys with 1,000 watchers took 800 MiB and caused a failover.

**Cause.** The node listed the changed cells for every watcher at once. Only snapshots were shared and paced.

**Fix.** Watchers share a long list of changes, and a change of 2,000 cells or more is paced like a snapshot.

**Cost.** Such changes leave at a million cells a second, and a watcher that waits for over 100 ms is unsettled meanwhile.

**Test.** `TestLargeChangeIsPacedAmongItsWatchers`.
