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

Loss of 20 to 70%, loss in one direction, fsyncs of 100 ms or 3 s, and repeated pauses needed no change. If two of a tile's three replicas have slow disks, its writes are slow
for 7 to 25 s on five machines, and for good on three.

[measurements/unhealthy-machines.md](../measurements/unhealthy-machines.md) has the runs on real machines.

## Faults that coincide with something else

`sheaf verify` had three rare failures: a late handover in 2 of 51 faults, a tile that moved in 1 of 27 with all disks slow, and, on an overloaded host, no verdict in a minute of loss.
Sweeps in the simulator reproduced each symptom, and found the last three rows. That host's logs show commit timeouts on every node, but not which of the three causes applied.

| Case | Before | Cause and change | After |
|---|---|---|---|
| The disk becomes slow as a change of voters begins | 1.9 to 3.4 s, at 18 of 38 offsets | The owner first completed its epoch, with two fsyncs. It now resigns in any phase. | Under 1 s |
| Loss begins then | 5.9 s | The only possible successor seemed to lag, because of the owner's own loss. A voter within one fetch of the log now suffices. | Under 3 s |
| All fsyncs take 200 to 1,200 ms | 28 changes of owner in a minute | An owner resigned after any write of 900 ms. It now waits up to 3 s if a backup's grant reports slow writes too. | None |
| Loss, while all fsyncs take 0 to 160 ms | A verdict after 8 s to over 30 s | Each write of 150 ms restarted the check. One that measures loss now ends first. | Under 5 s |
| Loss, while they take 100 to 400 ms | Up to 12 s | Long timeouts are too rare for the score. A repeated one now starts a check. | Under 5 s |
| Loss, with round trips of 300 ms | No verdict | The partners' measurements arrived after the last round. Lagging answers now halve the rate of the rounds. | Under 5 s |
| A successor's disk becomes slow during its election | No service after 1 s, at 4 of 16 offsets | The others waited for its fsyncs. It now withdraws at its verdict. | 0 of 128 |
| One disk hangs, and the others take 200 ms | No owner after 7 s in 23 of 48 seeds | Two candidates refused each other again and again, because their random delay was shorter than their fsyncs. The worse one now waits 1 s. | 0 of 48 |
| 10% loss everywhere | A verdict within a minute in 5 of 72 seeds | Noise. Requiring 15 points more than the partners left 2 of 72. A loss below 25% now also needs two checks. | 0 of 96 |

If a backup restarts as the owner's disk becomes slow, the tile leaves after up to 2.1 s, against 3.5 s before. The restarted process is not verified, so the quorum needs a fence on the slow disk.

On two cores of a host that had four times as many runnable threads as cores, or more, 1 of 37 runs of `slow-backup` found an overlap unsettled in nine reads over 2 s. Its tile had a new owner 230 ms after
the verdict. As few as 37% of all reads were agreed in the other runs, so a lack of CPU time is the likely cause; that is not confirmed.

## What a wrong verdict costs

Each of the node's tiles has two handovers, and `/readyz` fails for about 2 s. Writes that have not committed 100 ms into the first handover end with an unknown outcome. No replica moves unless the verdict
outlasts the repair delay, which takes four verdicts with under three minutes between them.
