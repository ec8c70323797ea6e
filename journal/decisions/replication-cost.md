# The packets and bytes of replication

## Problem

With the whole city on 50 one-core machines, commit c8d0076 keeps the mean machine 87% busy. The node's own code takes 20% of the core and its
system calls 12%. The network tunnel takes 30%, interrupts and kernel workers 17%, and steal time 15%. These overlap, and all but the first follow packets and fsyncs.

| Load, c8d0076 | Acknowledgement p50, p99 | Write-to-agreed p50, p99 | Machine busy |
|---|---|---|---|
| writes alone | 11, 65 | | 71% |
| with watches | 20, 93 | 21, 99 | 81% |
| and overlap reads | 31, 130 | 34, 138 | 86% |
| and tile reads | 39, 1,819 | 43, 1,835 | 87% |

Every row in this file is one run of 15 s with seed 71, and times are in milliseconds. That seed puts both tiles of the busiest overlap on one machine.
The p99 then depends on whether that overlap's queue grows, and varies tenfold between similar runs, so only the other columns separate small changes.

## What was tried

The rows add up. These changes were not timed one by one.

| Change | Packets, bytes per write | p50 | p90 | p99 | Busy |
|---|---|---|---|---|---|
| none | 1.61, 809 | 46 | 150 | 2,572 | 86% |
| bundles, shared classes, the second backup every 400 ms, snapshots at 8 times, learned cells every 1.5 s | 1.32, 612 | 42 | 134 | 942 | 86% |
| hedges and retransmissions after 30 ms | 1.28, 589 | 46 | 143 | 1,860 | 86% |
| 5 ms between batches of exchanges | 1.21, 580 | 42 | 106 | 299 | 84% |
| 5 ms between batches of appends | 1.07, 566 | 38 | 100 | 326 | 80% |
| 10 ms for both, six batches in flight, and the client's first attempt below | 0.89, 554 | 36 | 81 | 212 | 71% |

**Saving packets does not free the core.** The node sends smaller batches until the machine is as busy as before. Only an interval lowers the load.

## Kept

[Compressed records](log-compression.md) have since replaced the compression of bundles and pages.

- **Bundles.** The datagrams of one flush to a peer are merged if they fit in one after compression. On a machine that is more than half busy, classes share a datagram too.
  Both budgets pay for a shared one, so P6 holds by either count.
- **A log page is compressed after it has been sent.** It used to be compressed when full, and decompressed for the disk and for each backup. Its gain was not timed alone.
- **Busy keys get producers of their own.** The busiest overlap's keys were always in flight, so all stayed pinned to the client's first producer. Its window of 128 carries
  4,600 writes/s only below 28 ms. The first attempt filled each producer less; that left the busiest few keys together, and the p99 was 3,883.
  A full window now drains once, after which its keys spread. The busiest overlap's p50 fell from seconds to 36 ms in the next run, which also had intervals and [cheaper watches](watch-cost.md).

## Dropped

| Option, on top of the [paced event loop](dense-edge.md) | p50 | p99 | Why |
|---|---|---|---|
| none, on other machines | 29 | 125 | |
| separate intervals for appends and exchanges | 32 | 124 | No gain. The simulator also showed that a checkpoint then captures records that are not yet queued for the disk, and cannot be replayed. |
| the second backup every 250 ms, and timeouts of 30 ms | 28 | 114 | Within the noise, and every loss would cost 30 ms. |
| the second backup every 250 ms, and six batches in flight | 28 | 148 | No gain. With four tiles on a machine the p99 was 27.3 against 27.0. |

Snapshots at eight times the live data would change the documented size of a log, and showed no gain in latency.

## Cache misses

On 216 one-core machines, replication's own code took 8% of a node's CPU time, about 4 µs for each append or acknowledgement. No function had over 0.6%: the samples were on loads
of the log, the owner and its backups, which leave the cache between two ticks. The node now [prefetches](cache-misses.md) those for all tiles of a datagram.

The simulator with nine paced nodes also finds its cache cold. These are the CPU times of handling and flushing appends and acknowledgements, over that of agreement in the same run, on a busy host:

| | Three runs each |
|---|---|
| Before | 0.69, 0.72, 0.68 |
| After | 0.58, 0.50, 0.54 |

That is about 2% of a node. It includes two small changes that were not timed alone. A page's pointer is compared with nil, because the implicit check read the page's first byte, which was 0.5 to 0.9% of the machines' profiles.
An append finds its route in the log instead of the cluster's map, which was 0.5%. Prefetching before a flush too gained nothing.
