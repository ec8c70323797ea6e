# `sheaf verify` seed 52103 does not recover while its CPU is saturated

**Found by** the [final check](final-check.md): with 24 tiles, 6 nodes and `GOMAXPROCS=1`, redundancy was not restored within 60 s.

**Observed.** The seed ran twice at once on a busy host, and its status was polled with two timeouts.

| Cores | Commit timeouts | Backups not current within 200 ms | Within 5 s | Result |
|---|---|---|---|---|
| 2 | 2,410 | 36 to 52 | 1 to 22 | not redundant until the load ended, and then within 6 s |
| 4 | 80 | 0 to 15, with a node down | 0 to 15 | no violation |

On two cores the nodes aborted uncommitted records 314 times and changed voters 47 times, and at each poll under load 1 to 5 backups were not counted.

**Cause.** The load does not slow down when the cluster does, and exceeds two cores. Redundancy needs every backup counted and current in one survey, so the status was true. No replica stayed stuck once the load ended.

**Not changed.** The run still fails on such a host.
