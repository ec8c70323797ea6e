# K49: a large write with many watchers blocked the event loop

**Found by** an independent model-run test of limits.

**Symptom.** One write of 10,000 keys with 1,000 watchers took 800 MiB and caused a failover.

**Cause.** The node listed the changed cells for every watcher at once. Only snapshots were shared and paced.

**Failed attempt.** The first fix put large changes into the node's one queue of snapshots, at a fixed million cells a second. A later test repeated the write every 4 s with 500 watchers.
The queue never emptied, waiting overlaps had no heartbeats, and a TypeScript watch of another tile timed out before its snapshot.

**Fix.** Watchers share a long list of changes, and a change of 2,000 cells or more is paced. The snapshots and the changes of each overlap have their own queues, which take turns.
A change stops counting once the server has sent it, so the paced rate is only a minimum. An open watch gets unsettled heartbeats while it waits.

**Two bypasses.** A later test caused the failover again with 250 keys in each of 40 overlaps, and with 1,000 watches that resumed 4,000 changes behind. Each event was judged alone, and the search for a resumed watch's changes was not paced.
All watches of a node now share a budget of 50,000 changed cells in 50 ms, beyond which every change of more than 8 cells is paced. A search counts against it even if it finds nothing, and the last failed search is not repeated.
Short changes of one overlap leave the queue together, since each turn costs a round that visits all of its watchers.
A further test started 1,000 watches of those 40 overlaps together, so snapshots below 2,000 cells now use that budget too.

**Cost.** Above a million changed cells a second, medium changes, small snapshots and resumptions wait too. A watcher that waits for over 100 ms is unsettled meanwhile. A new watch still gets no event before its snapshot, and snapshots leave at a million cells a second.

**Tests.** `TestLargeChangeIsPacedAmongItsWatchers`, `TestChangesOfResumedWatchesArePaced`, `paced_watch_test.go`.
