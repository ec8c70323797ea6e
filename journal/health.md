# A node that answers, and serves badly

## Problem

Failover reacted only to silence. An owner with 800 ms fsyncs, 30% loss or a blocked client port answered every probe and kept its tiles. The balancer saw a full disk as an idle
machine and refilled it.

## Options

| Option | Outcome |
|---|---|
| The controller compares the nodes' reports | Not built. Reports take up to a second, and no failover may depend on the controller. |
| Every acknowledgement carries its sender's latencies | Not built. It costs bytes on every write, and an idle node's latency is stale exactly when all disks become slow together. |
| Fixed thresholds | Not built. A saturated cluster would evict everyone. |
| A symptom starts a comparison with three partners, which measure afresh | Chosen. A healthy node pays one flag bit in its grants and one timer for each disk write. |

A verdict needs more than half of the answering partners to be better, which also limits how many nodes can be unhealthy. A full disk needs no comparison.

Two measurements ignore pauses. The disk is timed in punctual 50 ms ticks, and loss is the share of answers whose predecessor is missing, so an outage counts once. A hundred pauses of up to
700 ms under 2% loss gave no verdict. Pauses of a process remain with the return backoff of its peers, because the process cannot act during one.

## Simulated results

Five machines, ten tiles, 50 writes a second on each.

| Fault | The tiles have left after |
|---|---|
| fsync of 200 ms; of 800 ms | 645 ms; 625 ms |
| Full disk, from the moment at which no file can grow | 780 ms |
| 30% loss each way | 1.76 s |
| Blocked client port | 565 ms |
| A stall of 1.5 s every 5 s, or every 15 s, for 150 s | 1.3 to 1.9 s of outage in all, and 3 to 5 changes of owner |

With fsyncs of 200 to 800 ms on all machines there was no verdict, and yet replicas moved: a backup that acknowledged nothing for 850 ms counted as silent. An owner whose own disk is slow no longer reports that.

## What a wrong verdict costs

Each of the node's tiles has two handovers, and `/readyz` fails for about 2 s. Writes that have not committed 100 ms into the first handover end with an unknown outcome. No replica moves unless the verdict
outlasts the repair delay, which takes four verdicts with under three minutes between them.
