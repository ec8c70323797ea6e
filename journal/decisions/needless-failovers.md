# Failovers in the regional layout without a fault

## Problem

On 24 one-core machines in three sites, 6f7d712 had 36 to 83 failovers and 66 to 130 handovers in 15 healthy seconds. A machine has 80 tiles, so that is about one wrong verdict in each run, and the return of its tiles.

## What one host can show

Each node ran pinned to a core, behind a user-space tunnel on that core which spent 45 µs on each packet. A real-time process took the core in log-normal bursts.

| Imitation | Result |
|---|---|
| No tunnel and no steal, 12 nodes | no failover |
| 13% steal in bursts of up to 60 ms, 12 nodes, 71% busy | no failover in 30 s; the longest iteration of an event loop took 66 ms |
| The same on a core that is 25% slower, 24 nodes on 32 cores | overload; iterations of 500 to 1,180 ms that used under a tenth of the core, mostly during a collection |

The answer thus follows from the guessed parameters. **The question for real machines:** when a node answers no probe for 150 ms, is it the host that withholds the core, the tunnel that queues
the packets, or the process that does not run its event loop? Twelve machines with the regional load for each, and one generator, suffice.

**The second question for real machines:** the imitation gave a killed site an outage of 0.8 to 1.5 s where the machines gave 4.3 s, so it cannot tell whether the
changes of [site-failover.md](site-failover.md) reach 1 s on them, or whether ten minutes of their stalls cause a failover.

## What the machines showed

Twelve one-core machines in three sites, with half the regional city. Each figure is one run. Latency is write-to-agreed, in ms.

| Machines | Build | Run | Failovers | p50 / p99 | Floor |
|---|---|---|---|---|---|
| First set | 6f7d712 | 30 s | 0 | 35 / 217 | 20 / 113 |
| First set | before the changes below | 45 s | 0 | 29 / 84 | 13 / 35 |
| First set | the same | rush hour, 120 s | 0 | 34 / 115 | 12 / 34 |
| Second set, 35 to 60% steal on several nodes | without the early send | 60 s | 397, from 209 verdicts; 1,221 failed writes | p99 8,782 | p99 651 |
| Second set | with it | 60 s | 346, from 80 verdicts; no failed write | p99 1,106 | p99 664 |
| Third set, 13 to 38% steal on some nodes | with it | 600 s | 12, and 48 handovers, 34 of them the balancer's; no failed write | 35 / 114 | 15 / 57 |

Only the second set had many failovers. There, an iteration of the event loop took 0.27 to 2.1 s and used 18 to 235 ms of CPU, while a real-time thread on the same core was almost never late.
So the host did not stop the machine: the loop shared a saturated core with the tunnel and the process's other threads. It had often handled a probe early in the iteration, and the reply waited for its end.

## Decision

A long iteration sends the datagrams that it has produced so far (`daemon/late_send.go`). The failure timeout is unchanged, so a real failure costs no more.

**This reduces the problem and does not remove it.** A node whose loop does not run at all for the failure timeout still loses its tiles, and it should: its writers wait as they would for a frozen one.
The two runs on the second set saw different steal, so their ratio is no measurement of the gain. The original count, on 24 machines, was not reproduced with 12.

**The targets are missed.** The ten minutes had a p99 of twice the floor's, 99.47% of reads agreed, and nine verdicts, of which one ended in failovers.
That one followed an iteration of 350 ms with 38 ms of CPU, 283 ms of it while receiving. The real-time thread saw no gap. Whether the loop was runnable or blocked is unknown; the thread's scheduler statistics would tell.

## Lag notices

**The stall of 350 ms.** Its log has no collection, and the whole process used 38 ms of CPU, so neither the collector nor another goroutine held the loop. That node had 69 iterations above 100 ms, in which it got 13% of the core on average.
The monitor logged only gaps above 30 ms, so steal in shorter bursts and the tunnel both fit; the log cannot tell which. In either case the node ran: its backups gave their verdict 230 ms into the stall, and had its answer 26 and 38 ms later.
The probes had waited in its socket behind other datagrams.

| Option | Verdict |
|---|---|
| A longer failure timeout | Every real failure would pay for it. |
| Wait longer if the host accepts a TCP connection | It does so for a frozen process too. |
| Count any datagram as a sign of life | An owner that only cannot receive would keep its tiles. |
| Answer probes on another thread | With one processor that thread waits as the loop does, and it would need the sessions' keys and counters. |
| The node announces its lag | Chosen. It knows of the lag long before it reaches the probe. |

From a lag of a third of the failure timeout, a node tells the nodes with which it shares logs. They go on probing, for at most six timeouts. A notice lasts for two timeouts, and for up to six during a long overload, because no notice leaves in the middle of a flush or of a collection's assist.
A backup also no longer loads the logs of a lagging owner on suspicion.

In the simulator an owner keeps its tiles under a lag of 700 ms, and loses them under one of 2 s. **The cost:** a machine that freezes or loses power while it lags fails over after 0.3 to 0.9 s. A killed process is still found by its refused connection, within 200 ms.
A node that gets no CPU at all for the failure timeout, with no lag just before, still loses its tiles. The run on real machines was not repeated.

**What else holds the loop on one processor.** Runnable connection goroutines did, [until they had to yield](reconnection.md). A collection does when the heap reaches its goal before marking ends, since the loop then marks the rest itself: 0.3 to 0.9 s of CPU for a heap of 200 MB.
The daemon now logs every iteration that ends 100 ms late, with its phases, the process's CPU time and page faults, the collections, and the time that steal and other processes took.

## On 216 machines

The logs of a healthy national run at 5b7b50f2, with its start, have 29 verdicts on 10 machines. Twelve led to a failover of 40 tiles each. In 24 the owner answered within 100 ms of the verdict, and the new owners served 56 to 540 ms after it.
Most of those owners logged a stall of 100 to 760 ms then, in which the process got 2 to 31 ms of CPU time. In the stalls that were examined, the host had taken most of the rest.

**Such a failover costs little more than its stall.** In the simulator one of three nodes was paused, with 3,600 writes a second and iterations of 10 ms:

| Pause, ms | Changes of owner, with the returns | Writes above 120 ms | Slowest write, ms |
|---|---|---|---|
| 180 | 0 | 66 | 237 |
| 210 | 70 | 195 | 528 |
| 240 to 400 | 153 to 159 | 165 to 217 | 333 to 363 |

At that rate, the three failovers of a national run delay about 600 writes, of the 78,000 in its slowest 1%. That omits the successors' extra load, which the simulator does not charge.

| Option | Result |
|---|---|
| A candidate that has fenced gives up when the old owner answers | Tried. It saved the failover only at 210 ms, with 117 slow writes, since the owner then needs an election of its own. Not kept. |
| Twice the timeout for a machine that has lately stalled for 100 ms | The logs suggest that it would avoid about two thirds. Such a machine would fail over 150 ms later when it freezes, which `--failure-timeout` does not allow. |

Their number is therefore unchanged. [Their cost](takeover-cost.md) is lower: watches resume without snapshots, returns start no path probes, and a busy successor takes fewer tiles.
