# `sheaf verify` seed 52103 does not recover while its CPU is saturated

**Found by** the [final check](../../measurements/final-check.md): with 24 tiles, 6 nodes and `GOMAXPROCS=1`, redundancy was not restored within 60 s.

**Observed.** The seed ran twice at once on a busy host, and its status was polled with two timeouts.

| Cores | Commit timeouts | Backups not current within 200 ms | Within 5 s | Result |
|---|---|---|---|---|
| 2 | 2,410 | 36 to 52 | 1 to 22 | not redundant until the load ended, and then within 6 s |
| 4 | 80 | 0 to 15, with a node down | 0 to 15 | no violation |

On two cores the nodes aborted uncommitted records 314 times and changed voters 47 times, and at each poll under load 1 to 5 backups were not counted.

**Cause.** The load does not slow down when the cluster does, and exceeds two cores. Redundancy needs every backup counted and current in one survey, so the status was true. No replica stayed stuck once the load ended.

**Not changed.** The run still fails on such a host.

## A later run

The command was `GOMAXPROCS=1 taskset -c CORES sheaf verify --seed 52103 --tiles 24 --nodes 6 --duration 100s`, once for each row. The cores were shared, on a 32-core host with a load average near 70.

| Cores | Acknowledged writes | Commit timeouts | Result |
|---|---|---|---|
| 2 | 26,035 | 946 | redundancy was not restored within 60 s of `slow-disk`; no other violation, and the cluster healed after the load |
| 4 | 62,143 | 1,312 | every recovery succeeded; 40 violations of P1, P3 and P4, which were false |

**The false alarm.** A delete went to a paused node at 49 s, and its client gave up at 53 s. The node resumed at 73 s and applied it, over a write from 72.5 s. Both tiles showed the delete, and then purged it.
The checker allows for a delete that waits at a paused node, but only if the probes' connection proved that the process was the same. That connection did not outlast the pause of 37 s.

**Fix.** The delete's own connection now counts as such evidence for the node that it went to, if it stayed open until the deadline. The saved history then has no violation.
`TestDeleteThatWaitsAtAPausedNode` has this case, and three that must still fail. A streamed delete, or one through the Go client, may still cause the same false alarm.

## At cd2db281

Three more runs on a 32-core host with a load average of 50 to 75 each missed the minute: one on two shared cores, and two unpinned. The last had 1,302 commit timeouts, and its nodes
logged about 10% of stolen CPU time. Its report lists replicas that were still copying, and the same run showed two readings 1 s later than their limit for expiry.
The seed has still not run on an idle host, so these runs neither confirm nor refute the cause above.

## In the simulator

`return_of_slow_site` in `test/knownbugs` is expected to fail. Six nodes with 600 tiles have the CPU time for 100 datagrams a second each, and are redundant. One site returns with empty disks, and redundancy misses its minute, without any client's load.
With 200 datagrams a second it took 20 s, and with 143 over 2 minutes. The case does not show the late expiry, nor that the runs above have the same cause.
