# K403, K410: A slow owner failed its requests, and kept its tiles beside idle backups

**Found by** two model-run tests of overloads on one busy host. 0971154d fails over by chance in the second, so that was a regression.

**Symptom.** An owner of 80 tiles was limited by signals, while each backup used under 0.1 cores.

- K403: with 5,000 writes and 5,000 reads a second and 0.27 cores, its writes stayed timely, and about half of the reads did not.
- K410: with 4,000 requests of 20 writes a second and 0.4 cores from the start, under 3% were timely after 10 s.

**Causes.**

- [Shedding](k293-slow-owner.md) followed only the lag of the event loop, which runs ahead of the clients. Its score stayed below 220 ms of the 750 needed, while requests waited 200 to 800 ms for the loop.
- A process with over 0.25 cores counted as slow only if its average over a minute had been higher. That excluded a young process, a lasting limit, and a node whose tiles had returned.

**Fix** (`replication/cpu_shortage.go`).

- A request that has waited 200 ms for the loop makes the node announce an overload, so that it gets no tiles. The wait counts as a lag once a whole sample of CPU time within the overload is below 0.8 cores.
- Such a node also sheds if both backups reply that they use at most a third of its CPU time, and again for 128 s after it has shed.
- A backup whose requests wait gives shed tiles back, whatever its CPU time.

| Single runs on a busy host | Before | Now |
|---|---|---|
| K403: timely reads from 8 to 16 s | 47% | 97% |
| K410: failed requests | 365 in 14 s, and none timely at the end | 0 in 30 s |

The first tiles left after about 3 s.

| Rejected | Reason |
|---|---|
| A lag notice for waiting requests | It postpones the failover of a node that then freezes (K238). |
| The wait in the connection's buffers | A slow disk, link or reader causes it too, while the process uses little CPU time. |
| The backups' busy shares | They are the machine's, so other processes hide an idle node. |
| Shedding in every overload | In a rush hour on 216 machines, saturated processes got 0.3 to 0.5 cores and the others 0.27. The factor of three excludes that case. |

**Cost.** An overloaded node sends up to eight notices every 300 ms. A node that gets under 0.8 cores may hand tiles over during a bulk load. A tile whose load no node can carry moves to a backup and back, at growing intervals (K293).

**What stays open.** The notices need cluster version 7. A node that is saturated with a whole core, or beside busy backups, is still left to the balancer.
`slow_owner_at_version_6` and `owner_with_whole_core` in `test/knownbugs` are expected to fail.

**Tests.** `TestOwnerWhoseRequestsWaitHandsItsTileOver`, and `operations/cpu_shortage_test.go`. They replace a script that needed four idle cores.
