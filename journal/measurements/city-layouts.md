# The city's three layouts at 7e5aafe

[The manual](../../docs/reference/performance.md) has the method. The commits alternated on the same machines, with seeds that nothing was tuned on.
Each used its own load generator and its own `topology generate`, so 7e5aafe also has [fewer overlaps between nodes](../decisions/placement.md). Times are in milliseconds.

## Dense

Seeds 101 to 103; dc5f4d6 ran only the first.

| | 7e5aafe | c8d0076 | dc5f4d6 | Target |
|---|---|---|---|---|
| Write-to-agreed p99 | 62.7, 64.5, 61.2 | 194, 175, 317 | 119 | 50: missed |
| The busiest overlap's p99 | 43.5, 86.5, 39.2 | 188, 138, 446 | 83.5 | 50: met in two runs |
| p50 | 18.8, 18.6, 17.0 | 44.8, 38.9, 38.7 | 23.2 | |
| CPU per write, µs | 236, 233, 229 | 274, 266, 265 | 220 | |
| Peer bytes per write | 386, 377, 385 | 807, 829, 837 | 501 | |

A machine was then lost, so the runs with faults did not take place.

## Sparse

A tenth of the city on those 50 machines had a p99 of 15.3 against a floor of 13.1, a p50 of 5.8 against 5.9, and 959 µs for each write. That is one run.

**On 500 machines the p99 is worse than that of c8d0076.** Each row is one run, in the order in which they ran.

| Machines | Commit | Nodes | Seed | p50 | p99 | The floor's p99 | The busiest overlap's p99 | CPU per write, µs | Handovers |
|---|---|---|---|---|---|---|---|---|---|
| First set | fd0816a | 500 | 91 | 7.5 | 38.4 | 21.8 | 68.6 | 1,143 | 184 |
| | fd0816a | 2,000* | 91 | 9.2 | 128 | | | | 114 |
| | c8d0076 | 500 | 91 | 8.1 | 29.6 | 18.9 | 34.6 | 1,237 | 116 |
| | c8d0076 | 2,000 | 91 | 9.7 | 104 | | 125 | 1,591 | 92 |
| | fd0816a | 500 | 92 | 7.4 | 34.3 | 22.5 | 48.4 | | |
| Second set | 7e5aafe | 500 | 111 | 8.5 | 111 | 57.9 | 272 | 1,126 | 153 |
| | c8d0076 | 500 | 111 | 10.2 | 35.3 | 25.5 | 50.2 | 1,236 | 130 |
| | 7e5aafe | 500 | 112 | 9.0 | 39.7 | 26.4 | 77.3 | 1,118 | 110 |
| | 7e5aafe | 2,000* | 111 | 11.1 | 237 | | 322 | | 61 |
| | 7e5aafe, one machine killed | 500 | 113 | 8.6 | 35.3 | | 28.8 | 1,131 | 170 |

\* Three of the 32 generators gave no result, so the load was about a tenth lower. The one examined had finished its preparation too late.

In the run of 111 ms, one machine had both tiles of the busiest overlap and 96% of the tail. The floor's probes through it took 197 ms at the p99.
The placements differ, so the two commits did not give that overlap to the same machine.

The [pacing of admissions](../decisions/sparse-tail.md), which lies between fd0816a and 7e5aafe, was meant to close this gap and did not. The cause is unknown.
Four candidates were not isolated on 500 machines: the grouped placement, the pacing, direct I/O, and first accesses to a heap that is now twice as large.

## Packed

Two benchmarks with seed 107. The last column is the time for which the machine's cores waited for their host in a run.

| Commit | p50 | p99 | Saturation, thousands of writes/s | CPU per write, µs | Peer bytes per write | Wait, s |
|---|---|---|---|---|---|---|
| 7e5aafe | 3.5, 4.8, 5.3 | 22.8, 20.9, 27.4 | 790, 820, 765 | 236, 219, 214 | 360, 346, 342 | 21, 41, 35 |
| c8d0076 | 5.3, 6.3, 8.6 | 17.9, 29.3, 79.4 | 417, 524, 543 | 268, 256, 243 | 704, 694, 679 | 11, 14, 37 |
| 7e5aafe, earlier | 4.2, 34, 9.2 | 16.2, 106, 32.8 | 750, 418, 694 | 231, 178, 204 | 355, 294, 318 | 18, 242, 71 |
| c8d0076, earlier | 93, 4.8, 39 | 1,606, 18.2, 244 | 211, 119, 536 | 206, 265, 224 | 580, 710, 612 | 295, 173, 111 |

The targets of 7 ms, 900,000 writes/s and 175 µs are missed. That of 350 bytes is met in the median. On a quiet host, [nearly the same code](../decisions/write-stages.md) had a p99 of 9 to 13.

## The dense city after the work on sites

The pacing, the common send times and the balancer were tuned on three sites. Have they helped or hurt the city in one room, where a commit takes a millisecond?
One host has no cost for a packet, so this needs the dense layout: 50 one-core machines and ten generators. A tenth of the sparse layout runs on the same machines.

These runs alternated on one set of machines, each on a new cluster, with 15 s after 5 s of warm-up and the generator of 8fd4e2e4. No write failed, and no checked value was wrong.
In every run at least one generator sent over 10 ms late at the p99, and the floor's p99 was 40 to 62 ms. Times are write-to-agreed, in ms.

| Figure | 6f7d712 | 8fd4e2e4 |
|---|---|---|
| Dense p50 | 18.0, 19.5, 22.3 | 18.9, 20.9, 18.4 |
| Dense p99 | 73, 136, 158 | 173, 117, 122 |
| The floor's p99 in those runs | 40, 57, 56 | 58, 53, 62 |
| CPU for each write, µs | 233, 222, 227 | 227, 228, 233 |
| Peer datagrams for each write | 0.90, 0.85, 0.85 | 0.89, 0.83, 0.92 |
| At 180,000 writes/s: p50, p99; CPU in µs | not run | 36, 184; 99 |
| A killed machine: the median tile's outage, and the slowest | not run | 480, 548 |
| A tenth of the sparse city: p99; its floor | 55; 48 | 59; 40 |

The two commits cannot be told apart here.
The sparse figures are single runs, whose floor has only 864 probes.
