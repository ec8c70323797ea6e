# The dense city, beside earlier releases

[The manual](../../docs/reference/performance.md) has the method. Commits 252abea and c8d0076 alternated on the same machines with seeds 81 to 83, which nothing was
tuned on. dc5f4d6 ran after them. Each version used its own generator. Times are in milliseconds.

| Write-to-agreed | 252abea | c8d0076 | dc5f4d6 | Target |
|---|---|---|---|---|
| Dense, p99 | 172, 96, 109 | 1,696, 274, 4,981 | 134, 138, 155 | 50: missed |
| Dense, p50 | 31, 27, 32 | 46, 48, 55 | 31, 31, 30 | |
| Dense, CPU per write in µs | 248, 245, 250 | 267, 268, 275 | 218, 220, 221 | |
| Dense, peer packets per write | 0.97, 0.97, 0.94 | 1.65, 1.59, 1.60 | 1.26, 1.27, 1.27 | |
| Sparse, p99 | 30.2, 31.1, 29.8 | 33.8, 36.1, 28.9 | | |
| The same as a multiple of the floor | 1.27, 0.99, 1.39 | 1.22, 1.82, 1.51 | | 1.1: missed |
| Sparse, CPU per write in µs | 1,139, 1,109, 1,147 | 1,088, 1,124, 1,092 | | 800: missed |
| A node for each tile, p99 | 64, 79, 66 | 73, 63, 145 | | |
| The same, CPU per write in µs | 1,595, 1,562, 1,562 | 1,532, 1,518, 1,493 | | 1,100: missed |

In two runs of c8d0076 the busiest overlap's queue grew for seconds. In the one dense run of d0b58e1, only some generators finished in time; theirs had a p99 of 436.

| Outage of the worst tile | Dense, 252abea | c8d0076 | Sparse, 252abea | c8d0076 |
|---|---|---|---|---|
| Killed | 1,169, 770, 729 | 1,556, 977, 1,689 | 230, 234, 273 | 297, 320, 265 |
| Frozen | 8,237, 1,269, 1,274 | 6,205, 1,596, 680 | 310, 266, 268 | 359, 246, 269 |
| SIGTERM | 389, 532, 458 | 522, 717, 616 | 92, 50, 95 | 117, 75, 145 |

The freezes of 8.2 and 6.2 s hit the same machine, and were not diagnosed.

Ten dense minutes without a fault, at 3869ffb, had two verdicts of an unhealthy node, 301 failovers and 662 handovers. The p99 was 203, twice that of the short runs.
Peer packets rose to 1.18 for each write, possibly because the balancer separates neighbours.

## Packed

Each benchmark alternated with c8d0076 on one host. The last column is the time for which the machine's cores waited for that host in a run.

| Commit | p99 | c8d0076 | Saturation, thousands of writes/s | c8d0076 | Wait, s |
|---|---|---|---|---|---|
| dbea34e, with collections every 10 s and 494 MB for each node | 17.5, 20.1, 17.8 | 15.8, 14.7, 15.6 | 501, 543, 559 | 454, 517, 500 | 1 to 11 |
| 84fa5b1 | 2,458, 18.7, 18.4 | 11,272, 15.8, 18.2 | 265, 462, 498 | 148, 441, 417 | 273 and 499, then about 1 |
| c330e5e | 28.0, 26.1, 18.0 | 27.8, 28.5, 26.4 | 399, 408, 442 | 376, 373, 388 | 16 to 82 |

On a quiet host the packed p99 is about 2 ms worse than that of c8d0076, and saturation about 10% better. The cause of the first is unknown.
Peer bytes for each write fell from 723 to 572.
