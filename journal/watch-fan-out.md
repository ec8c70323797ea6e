# A large write with many watchers blocked the event loop

**Found by** an independent model-run test of limits. One write of 10,000 keys with 1,000 watchers took 800 MiB and caused a failover.

**Cause.** The node listed the changed cells for every watcher at once. Only snapshots were shared and paced.

**Failed attempt.** The first fix put large changes into the node's one queue of snapshots, at a fixed million cells a second. A tester repeated the write every 4 s with 500 watchers.
The queue never emptied, waiting overlaps had no heartbeats, and a TypeScript watch of another tile timed out before its snapshot.

**Fix.** Watchers share a long list of changes, and a change of 2,000 cells or more is paced. The snapshots and the changes of each overlap have their own queues, which take turns.
A change stops counting once the server has sent it, so the paced rate is only a minimum. An open watch gets unsettled heartbeats while it waits.

**Cost.** A watcher that waits for over 100 ms is unsettled meanwhile. A new watch still gets no event before its snapshot, and snapshots leave at a million cells a second.

**Tests.** `TestLargeChangeIsPacedAmongItsWatchers`, `paced_watch_test.go`.
