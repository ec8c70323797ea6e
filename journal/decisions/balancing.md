# Placing nodes by their load

## Problem

With four tiles on each of 50 one-core machines, the median machine was half idle and three had under 15% of idle time. Those held
the overlaps of 300 writes/s and more, and one held both tiles of the busiest. The p99 write-to-agreed was 143 and 204 ms in two runs.

## Where a machine's core goes

`perf record -a` on a machine that was half busy, with 2,200 datagrams and 440 fsyncs a second:

| | share of the busy time | for each operation |
|---|---|---|
| the four nodes, system calls included | 46% | about 65 µs for each packet |
| the network tunnel | 30% | about 50 µs for each packet |
| the kernel's disk workers | 22% | about 250 µs for each fsync |

The counts of packets include an estimate of the client's TCP segments. No function of the node had more than 1% of the core.

## What was tried

One run each, with the whole busiest overlap, unless a row says otherwise.

| change | p99 write-to-agreed, ms | verdict |
|---|---|---|
| none | 143, 204 | |
| the client leaves at least 12 ms between two batches | 164 | no gain: a full machine's round trip is already longer |
| the client leaves at least 20 ms between two reads of an overlap | 261 | no gain |
| both | 334 | no gain |
| **nodes moved by measured CPU, 32 moves** | 55, 80 | kept |
| the same, with both client delays | 91 | no gain |
| **measured and moved again, 19 more moves** | 48, with a floor of 36 | kept |

On that layout at 6,000 writes/s, where the p99 was 39 to 48 ms, two runs each:

| change | p99, ms | meaning |
|---|---|---|
| no tile reads | 40, 38 | not the tail |
| `GOGC=800` | 43, 39 | not the tail |
| no writes to strips of three or more tiles | 31, 31 | they are 4% of the writes and 17% of the packets |

The busiest node collects garbage every 2 s, for 10 to 35 ms, which looked like exactly the slowest 1%. With headroom for 10 s
between collections the p99 was 39 and 43 ms, against 29 and 40 in alternating runs, and that node held twice the memory. It was not kept.

`O_DIRECT` was tried in a throwaway program on five machines. It saved 0 to 32% of a durable write's CPU, 7% at the median, which would be
under 2% of a machine. It was not built.

## What replaced it

These runs led to an offline planner, `sheaf topology balance` (last in commit dc5f4d6), which moved whole nodes in a new generation and assumed
equal machines. The controller now moves tiles in the running cluster; see [controller.md](controller.md).

## A mistake

Three runs reported 18,000 lost writes each. The script rounded its start time on each machine, 30 of the 50 rounded the other way, and
they were wiped for the next run in the middle of the current one. Their logs showed the two start times, 10 s apart. The check was right.

## A balancer that leaves a dense cluster alone

Ten healthy dense minutes had 662 handovers, and peer packets rose from 0.97 to 1.18 for each write. In a traced run of 115 s on 20 machines, the nodes used 0.23 to 0.38 cores,
and noise alone crossed both thresholds. One round scattered 19 backups of 0.002 cores each over three machines. Two nodes exchange a datagram for each batch however few tiles share it,
so each new pair cost more than the move saved. A large deviation anywhere also tightened the thresholds of every machine.

| Change | Reason |
|---|---|
| A one-core machine's capacity is its load over its busy share | A paced node uses about 0.3 cores whatever its tiles. The machines were 35 to 84% busy. |
| Moves prefer pairs that replicate already, and a backup below 3% of its machine's load creates no pair | The packets above. |
| Only the machines of a large deviation's moves refine, and a machine is filled from 30% below the mean, not 15% | A deficit delays no write. |
| A machine whose moves removed less than a quarter of its deviation waits 1 to 16 minutes | A node batches less as it loses tiles. |
| A tile does not return to a machine for 10 minutes | The former owner is a backup, and so was the preferred target. |
| A node's load is the sum of its tiles' averages | One average, divided by the present shares, made a remaining tile look three times as heavy just after two had left. |
| A busy tile is exchanged for a light one if it would overfill its target | With the full load of the test of three busy tiles, no single move lowered the peak. |

That test failed at its full load on all of four seeds without the last two rows, and passed on 12 of 12 with them.

Two runs of 65 s on 50 machines isolate the first row. The other rows were not timed alone.

| Balanced by | Handovers | p99 in the first 15 s; in the last 25 s, ms | Peer packets a second, likewise |
|---|---|---|---|
| The processes' CPU time | 27 | 64.5; 63.2 | 45,300; 48,800 |
| The busy share | 7 | 63.2; 57.3 | 46,200; 48,100 |

The controller did not yet know which tiles are neighbours; see [balancing-regions](balancing-regions.md).

## Late and useless moves

Of 24 seeds, one failed both simulated balancing tests. A node reported only a change of 10%, or after 10 s, so the controller saw where a load had settled that much later:
it refined one machine 24 s after its moves, and corrected another too late. For 10 s after a change, a node now reports one of 3%, and the refinement ends after 20 s instead of 25.
The two were changed together. The tests then passed on seeds 1 to 24, and their light loads on 25 to 60 too.

On 500 sparse machines the median node used 0.13 cores and the busiest 0.29, and there were 184 handovers in the first 40 s. Each stops a tile for 50 ms or more, while on a core
that is under half busy a request waits for less than its own service time. Such a machine now gives tiles only to one that has few.
On 20 sparse machines that left 8 handovers in 40 s instead of 12, with a p99 of 14.3 against 13.4 ms, in one run each. It was not measured on 500.

## Ten healthy minutes, and the memory of a successor

These are single runs of the dense layout on 20 one-core machines, at 24,000 writes/s. The first two rows precede the changes above. No write failed.

| Run | Health verdicts | Failovers | Handovers | p99 write-to-agreed, ms | Worst outage, ms | Largest peak of resident memory, MB |
|---|---|---|---|---|---|---|
| Healthy, 600 s | 0 | 0 | 9 | 59.4 | | 263 |
| A machine killed from 45 to 52 s of 65 | 0 | Its 40 tiles | 44, with their return | 47.6 | 549 | 239, a successor |
| A machine killed from 290 to 330 s of 335 | 0 | Its 40 tiles | 2 | 53.0 | 591 | 263; successors 229 to 258 |
