# Cluster status: a tree that lists only the silent nodes

## Problem

`GetClusterStatus` must hear from 2,000 nodes twice within a second. One node cannot hold 2,000 TLS connections in
40 MB, so the answers are aggregated over a tree. But a plain tree loses the subtree of a paused node, and with 500 ms
pauses every 20 s, 50 nodes are paused at any time: most waves would list running nodes as unreachable.

## Design

The tree is the sorted node list, split into 16 ranges at each level: three levels, and the same connections in every
wave. A report has a fixed size unless the caller asks for every overlap. The two waves compare a 128-bit sum of hashes
of (overlap, version), so no list of versions travels.

A deadline for the report cannot tell a paused child from one that waits for a paused descendant. A child therefore
sends a sign of life every 50 ms. After 200 ms without one, the parent cancels the call, asks the child about itself
alone, and surveys the child's descendants. A node is listed after 450 ms of silence.

## What failed

Hardware: a 32-core virtual machine, at a load average of 50 to 120 from other work.

**Silence measured by the clock.** A caller that is paused itself wakes with every timeout expired before it has read
the answers, and lists its children. This was found by reasoning, not in a run. Silence now counts 50 ms timer ticks,
of which a pause produces one.

**Keeping the call open during a takeover.** Cancelling the child's call discards its work exactly when machines are
overloaded. The alternative kept the call, and abandoned the takeover if the child spoke again. To compare them,
`BenchmarkCityWave/counts` starved 2,000 running test nodes on two cores; three runs, side by side:

| | time per wave | running nodes listed |
|---|---|---|
| cancel and ask again (kept) | 0.86 to 0.90 s | 23 to 52 |
| keep the call | 0.71 to 1.18 s | 82 to 118 |

The guess was wrong, and the code is shorter without it. Probably the second call matters most: it gives an inner node
650 ms in all. Either way, a machine that starves a process for that long gets it listed. That errs towards "not settled".

## Figures

`go test ./internal/server/survey -run none -bench . -cpu 8` runs the tree alone, with 2,000 scripted nodes and 40,000
overlaps in one process. The worst of three runs took 203 ms for a wave, and 270 ms with every overlap.

Real processes on loopback without TLS or load, called as JSON, worst of three calls:

| | 300 one-tile nodes, 6,000 overlaps | 16 nodes, 40,000 overlaps |
|---|---|---|
| settled (two waves) | 0.21 s, 1.6 CPU-seconds | 0.17 s, 1.6 CPU-seconds |
| passive with every overlap | 0.15 s, 1.0 CPU-seconds | 0.35 s, 1.1 CPU-seconds |
| the first three nodes stopped with SIGSTOP; exactly those listed | 0.87 s (a parent, its child and its grandchild) | 0.46 s |

The passive figures are the worst case: with no watchers, no agreement is recent, so every overlap runs a round.
Callers of one node share a passive wave for 750 ms.

## Running nodes were listed as unreachable

On 2,000 nodes and 500 machines, one `sheaf status` call in four listed 4 running nodes. Nothing else was recorded, so
the cause on that cluster is not established. Four nodes are one machine there, which suggests a stall of that machine or
of the path to it. What could be reproduced is below. 2,000 processes on loopback missed no node in three trials, even on the first call.

**Reproduction.** 1,000 scripted nodes in one process, over real TCP and TLS, in a network namespace that drops 2% of all
packets. Each cycle closes the idle connections and runs a wave, and a second one 1.2 s later. The host was busy (load
average 50 to 85), and the first cycle of each process is left out, because it also pays for the process's memory. With 300
real processes in that namespace, the first call missed 1 node in one run and 7 in another.

The cause is TCP's timers. A lost SYN or SYN-ACK is repeated after 1 s, and a node was listed after 450 ms. Connections
are dropped after 30 s without a survey, so nearly every call by a person opens all of them anew.

| Change, alone | Nodes listed in the wave without connections | In the next wave |
|---|---|---|
| none | 18, 32, 37 | 3, 2, 9 |
| repeat the request every 100 ms on an open connection | 24, 31, 30 | 4, 4, 4 |
| count a completed TLS handshake as a sign of life | 34, 41, 35 | 6, 2, 5 |
| start another connection attempt every 100 ms (kept) | 0, 2, 0 | 0, 0, 0 |
| all that was kept, two runs | 0 in all six | 0 in all six |
| none, alternating with those | 24 to 38 | 0 to 3 |

**Repeating the whole call** was the first attempt, since it covers a lost SYN and a lost segment alike. It helped
under loss, but each repeat of a call without a connection starts another TLS handshake. When 2,000 nodes were short of
CPU, the wave after an overloaded one listed 1,080 nodes instead of 68 (one run). Limited to open connections it gained nothing, and
was removed. Hedging only the TCP handshake costs no cryptography.

**The TLS handshake as a sign of life** does nothing against loss, and was kept for a shortage of CPU. With the 1,000 nodes on two
busy cores and no loss, the second wave listed 440, 468 and 673 nodes without it, and 176, 1 and 132 with it. The first wave lists most nodes either way.

**Asking again.** If nodes are missing and every reported overlap is agreed, those nodes have just answered their neighbours. The
caller then asks up to 16 of them once more, over its own path. This is for a stall of one machine's client ports, or a lost
address resolution, which the hedge does not cover. It has a test, and no measurement. A dead node leaves unsettled overlaps, so it costs no second wait.

## A city with pauses was never settled

With 500 ms pauses every 20 s, one node in 40 is paused at any time, and its overlaps fail their 200 ms rounds. I expected a
slow answer. On 300 processes with 2% loss and those pauses, `sheaf status --wait` did not exit at all in the 50 s of the run: each survey that it printed had 2 to 249
unsettled overlaps. A larger `timeoutMs` could not help, because the paused node was still listed after 450 ms.

The silence limit now grows with `timeoutMs`, and `--wait` asks for 1 s. A wave still ends when the last node has answered, so this
costs a healthy cluster nothing. The same trials then took 0.8 to 2.2 s from convergence. That misses the target of 1 s, and two waves
cannot meet it: each waits out the pauses that it meets.

Without pauses, on 2,000 processes, the old code took 3.0, 2.4 and 0.3 s from convergence, and the new code 0.2 to 0.7 s in five trials (one run each, busy host).

## The energy omits what only a follower knows

Only an overlap's coordinator adds to the energy. While it is silent, a follower's unsent writes are counted as an unknown residual,
although the follower knows a lower bound. In the trials that is half of the true energy. Adding it needs the root to know, for
every follower's overlap, whether its coordinator answered, and the reports carry only the 20 worst. It was left as it is: the
figure is documented as a lower bound, and `unknownResidualCount` says how many overlaps it lacks.

## A host without spare CPU still fails single surveys

The five trials on 2,000 processes above found the idle city settled four times and listed no running node. On the same host at a load average of 64 to
111, commit d250a01 found it settled in 3 of 12 trials, and the first survey of each run listed 17 and 3 running nodes. I suspected a
regression, but the earlier commit 2b5f663, run directly afterwards, found it settled in 1 of 5 (and listed none). Rounds that wait
200 ms for a core time out. That errs towards "not settled", and `--wait` still exited within 1.2 s of convergence.

## The round timeout of `sheaf status`

A survey starts a round on every overlap at once, so the last round waits for all the others. With the city on 12 nodes that shared six busy cores, five
surveys with the fixed 200 ms found 7,661 to 33,583 of 40,000 healthy overlaps agreed. The command now repeats a survey that found a fault, with 100 µs for each
overlap of the cluster; five runs that alternated with the former found all 40,000. The time is not divided by the number of nodes, because they may share cores.
A longer default in the server was rejected: released clients derive their own timeout from the request, and would give up while a survey waits for a dead node.
