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
| 30% loss each way | 1.1 to 1.2 s; 1.76 s when a round of the comparison took 25 ms instead of 15 |
| Blocked client port | 565 ms |
| A stall of 1.5 s every 5 s, or every 15 s, for 150 s | 1.3 to 1.9 s of outage in all, and 3 to 5 changes of owner |

With fsyncs of 200 to 800 ms on all machines there was no verdict, and yet replicas moved: a backup that acknowledged nothing for 850 ms counted as silent. An owner whose own disk is slow no longer reports that.

## What variants and real processes found

A sweep of 22 variants in the simulator, and `sheaf verify` with one fault after another ([fault-injection.md](fault-injection.md)), found what the single faults above had not.

| Case | Before | Cause and change | After |
|---|---|---|---|
| Stalls of 400 ms every 2 s; of 300 ms every 500 ms | 31 s and 95 s of outage in 150 s, and no verdict | One fast write reset the ticks. Short stalls now add to a score that decays by 1% of the time, and is compared with the partners'. | Writes are slow for 1.1 to 1.6 s in the first minute |
| Machines fall sick in turn | The tile stayed for the whole fault | Both backups still held a verdict, and so were refused as successors. A grant now says whether the fault itself persists. | 0.6 s |
| All disks are slow, and recover together | A replica moved | The owner reported its backup as silent for the whole slow time. It now counts from its own recovery. | No replica moves |
| The same | A verdict in every one of six seeds | One node's last slow write outlasted its partners'. A partner now counts as slow for 800 ms more. | None in six seeds |
| A lossy owner resigns | A tile had no owner for 1.7 s on real machines, and up to 1.37 s in 24 seeds | The owner blamed its successor for its own timeouts and named itself, and the candidate fetched from it with doubling timeouts. | At most 0.72 s |

Loss of 20 to 70%, loss in one direction, fsyncs of 100 ms or 3 s, and repeated pauses needed no change. These cases remain:

- If the controller starts to replace a replica just as the owner falls sick, the tile waits for that change of voters: 1.6 s with a slow disk, and over 5 s with loss. That was 2 of 51 faults at a repair delay of 5 s.
- With all disks slow, 1 of 27 faults moved a tile without a verdict, and its election took 3.3 s. The likely cause is that an owner with a stalled disk resigns without any comparison; that is not confirmed.
- If two of a tile's three replicas have slow disks, its writes are slow for 7 to 25 s on five machines, and for good on three.

[measurements/unhealthy-machines.md](measurements/unhealthy-machines.md) has the runs on real machines.

## What a wrong verdict costs

Each of the node's tiles has two handovers, and `/readyz` fails for about 2 s. Writes that have not committed 100 ms into the first handover end with an unknown outcome. No replica moves unless the verdict
outlasts the repair delay, which takes four verdicts with under three minutes between them.
