# The slowest 1% of the packed city

## Problem and method

At 60,000 writes/s, write-to-agreed had a p99 of 41 ms against a target of 10. Multiplexing the reads and watches (multiplexed-calls.md)
brought that to 16 ms in a quiet minute, with a p50 of 6. The rest was a tail that no profile explained.

A throwaway build therefore kept a histogram for each stage of a write and logged every slow iteration of the event loops. All runs are
`sheaf bench --tiles 2000 --overlaps 40000 --nodes 12 --machines 4 --duration 5s --warmup 2s` (6 to 8 s in the first series) on otherwise idle
32-core VMs. A new VM usually lost 2 to 7 cores to its host (steal time) for a minute or two, and **the p99 follows that**: the same build gave 17.8 ms
with 2.8 cores of steal and 8.5 with 0.1. Runs are only compared at similar steal, and most variants ran once or twice.

## The cause: one core takes every disk interrupt

| stage, ms | p50 | p90 | p99 | p99 without core 31 |
|---|---|---|---|---|
| a request waits for the event loop | 0.1 | 0.4 | **11.8** | 0.7 |
| one append to the disk | 0.6 | 0.9 | 1.4 | 1.7 |
| commit | 1.7 | 2.9 | 8.7 | 4.1 |
| the response waits for its goroutine | 0.2 | 0.2 | 0.4 | 0.4 |
| write-to-agreed | 3.8 | 7.0 | **25.2** | **9.5** |
| time in iterations above 4 ms, all nodes, ms/s | | | 381 | 21 |

The loops were half idle and the disk was fast, yet one loop at a time had runs of iterations of 4 to 12 ms. With the data on tmpfs they
vanished (p99 5.2 ms), although the loops did more work. In a profile of only the slow iterations, `blk_done_softirq` had 6.6% of the samples
against 1.0% overall. The virtio disk has one queue, and `/proc/interrupts` put all of its interrupts on core 31. The kernel is built without
`CONFIG_IRQ_TIME_ACCOUNTING`, so its scheduler cannot subtract interrupt time from that core's capacity. That it also pulls woken threads there
is inferred, not traced.

`taskset -c 0-30` gave the last column. Nodes and the generator now do the same by themselves (internal/affinity), from
`/proc/softirqs`, on machines of 16 cores or more whose disk completions go to one core. Changing the interrupt's own affinity needs root and
only moves the problem. The choice is made once at start, so it does not follow `irqbalance`.

## Wrong guesses

All with about 0.1 to 1.5 cores of steal, before the fix. The unchanged build gave 18 to 25 ms.

| guess | test | p99, ms |
|---|---|---|
| Writes to the strip of 1,000 tiles block every loop. They come 2.5 times a second, as did the slow iterations | `--wide-rate 0` | 19.5, 16.6 |
| The same | a node joins one broadcast every 300 µs | 15.9, 25.0, 18.9, and 78 to 96 on the wide strips. Not kept |
| Tile reads | also `--tile-read-rate 0` | 16.2 |
| io_uring's workers | `--disable-io-uring` | 26.9 |
| Too few or too many processors | 2, and 8, instead of 4 | 19.2, and 29.3 |
| Waiting for a core | `chrt -f 1` | 47.9: the loops no longer stalled, but appends took twice as long |
| Waking the loop is slow | it polls for 300 µs before it sleeps | 18.8, for 4 more cores. Not kept |

The collector was not that cause either: seconds without a collection had the same p99. The wide strip does appear once the interrupts
are out of the way. What remains are single iterations of 7 to 12 ms, about two a second among all nodes, whose few samples are mostly
exchanges between a node's own tiles.

## What each change gains

| change | without | with |
|---|---|---|
| Avoiding the interrupt core (79a9c31) | p99 21.2 and 25.2 ms | 9.5 ms; three pairs follow below |
| The client holds writes from a round trip of 4 ms, not 2.5 (575043f; timed with 5) | p99 17.8 ms with steal, 8.5 without; 10.9 and 12.9 cores | 14.5 and 7.5 ms; 12.8 and 13.7 cores |
| Four appends in flight instead of two. Not adopted: it is within the noise, and one-core machines pay for each packet | p99 7.5 ms, 0.98 packets per write | 7.2 ms, 1.17 packets |
| Six processors for the generator instead of 32 (9fdf08a) | 5.1 to 6.3 cores | 3.7 to 4.1 cores; at the lowest steal, the p99 of its send delay fell from 1.9 to 0.9 ms |
| The generator touches its heap before the load (3be1fe1) | page faults were 11 to 21% of its CPU on a busy machine | not timed alone |
| Direct decoding of watch events (3b55ae9), for a response of 20 heartbeats | 8.5 to 9.4 µs, 66 allocations | 6.1 to 6.8 µs, 46 |

Before the interrupts were found, removing the client's hold lowered the p50 and left the p99 where it was, so it looked useless.

**Huge pages stay.** packed-node.md found no gain, but the nodes now fault their heap ahead (page-faults.md). Three alternating pairs of 4 s,
with 0.8 to 6.9 cores of steal:

| nodes' heap | saturation, thousand writes/s | p99 at 60,000/s, ms |
|---|---|---|
| small pages | 301, 483, 449 | 18.2, 10.6, 17.5 |
| huge pages | 477, 510, 579 | 15.4, 14.1, 9.5 |

**Node count.** With the fix and no steal, 8 nodes had a p99 of 12.4 ms where 12 had 7.2, because their loops are 56% busy instead of 47%. Before it, 24
nodes took 3 more cores than 12 and gained nothing. At saturation one node's loop is full while the mean is 77%, and most requests in flight queue
there; 16 nodes reached 667,000 writes/s right after 12 reached 579,000.

## The result

Commit d250a01, `--duration 10s --warmup 3s`, three rounds with up to 1.4 cores of steal. `taskset -c 1-31` restricts the affinity, so the nodes
keep the interrupt core and lose another instead.

| | write-to-agreed p50, ms | p99, ms |
|---|---|---|
| as shipped | 5.0, 4.2, 4.5 | 12.5, 10.0, 12.9 |
| on the interrupt core too | 4.4, 4.3, 6.1 | 30.3, 27.3, 26.0 |

The target of 10 ms is missed. Runs of 5 s without steal had given 7.2 to 8.5 ms, so **the short runs promised too much**.

On a second VM, alternating after two warm-up rounds:

| nodes | p99, ms (cores of steal) | warm-up rounds |
|---|---|---|
| 12 | 24.1 (1.0), 12.2 (0.1), 12.2 (0.1) | 18.0 (0.9), 23.4 (1.2) |
| 16 | 21.6 (1.5), 12.8 (0.1), 31.6 (2.2) | 190 (1.0), 14.6 (0.5) |

In the three runs without steal, most seconds had a p99 of 7 to 10 ms, and two to four of ten had 13 to 25 ms. Those seconds make the miss, and
**their cause is not established**. The generator's send delay has a p99.9 of 6 to 8 ms in the same runs, so its collector is a candidate, as are
the nodes' collectors and the strip of 1,000 tiles. The wrong guesses above were tested while the interrupts hid everything else, and deserve a second test.

## The slow seconds are the generator's collections

On 20 nodes, 6f7d712 seemed to have a lower p99 than its successors. These runs alternated on an idle VM with 32 AMD EPYC cores, for 6 to 8 s with seeds 9200 to 9202.

| At 60,000 writes/s | p99, ms | p99.9 of the generator's send delay, ms |
|---|---|---|
| 6f7d712 | 54, 29, 16 | 29, 32, 20 |
| 1c822ad1 | 34, 26, 25 | 34, 19, 15 |
| Its generator with the nodes of 6f7d712 | 35, 28, 33 | 22, 23, 30 |
| On a second VM: the generator collects only at 12 GiB | 14.8, 13.5, 18.9 | 7, 5, 7 |
| Instead, the generator uses all processors, for two more cores | 13.4, 23.2, 13.6 | 7, 17, 11 |

So the nodes had not become slower. Most seconds had a p99 of 10 to 15 ms, and every third or fourth 30 to 60, which is the period of the generator's collector.
Its headroom now grows with the rate. That corrects the measurement, and makes no client faster. The target of 7 ms is still missed.

| At 240,000 writes/s, on the second VM | p50, ms | p99, ms |
|---|---|---|
| An iteration runs requests for 0.5 ms | 38, 57, 22 | 204, 196, 132 |
| **For 3 ms** | 29, 46, 20 | 177, 182, 76 |
| And iterations are at least 1 ms apart | 24, 51, 19 | 105, 171, 63 |
| Or 2.5 ms | 27, 48, 21 | 82, 198, 55 |

The longer slice was better in all three rounds, and applies with more than one core. Spacing the iterations is not kept: at 60,000 writes/s, 0.4 ms doubled the p50 in two runs of three,
and the machine is about as busy at both rates, so its busy share cannot choose between them. At 240,000 the nodes take 16 of the 32 cores and the generator 8.

## At 480,000 writes/s the tail is the junctions'

**Wrong guess:** one event loop is full, that of the busiest overlap. All twelve are: a node with 21,000 writes/s used 1.0 cores and one with 65,000 used 1.2, and a read took over 100 ms at the median.
These are single runs of 5 s on an idle VM with 32 AMD EPYC cores, of which the generator took 12.

| Variant | Write-to-agreed p50, ms | p99 | p50 on junction strips |
|---|---|---|---|
| None | 319 | 1,729 | 647 |
| An iteration runs requests for 10 ms instead of 3 | 143 | 2,900 | 565 |
| The client holds up to 256 KiB for a batch, and merges every request | 186 | 1,417 | 481 |
| Both | 154 | 3,441 | 684 |
| **0.2% of the writes go to junction strips, instead of 4%** | **37** | **105** | **60** |

A junction strip has 5.5 tiles and 9.6 overlaps on average, and 77 writes/s. Each write commits at every tile, and crosses about every overlap in an encoded message, because its tiles
hardly ever hold the same cells. In a profile of a quarter of the city it cost ten times as much as a write to a border. A round on such an overlap waits for up to two commits. Once those take
more than a watch's timeout of 100 ms, the overlap is agreed only by chance, so some writes waited for the end of the load.

[Spacing a tile's requests by the backlog](rush-hour.md) merges those writes sooner. These runs of 8 s alternated on such a VM, and the later build has other changes too.

| | p50, ms | p99 | Acknowledgement's p99 |
|---|---|---|---|
| 0971154d | 177, 163, 221 | 1,745, 1,556, 1,786 | 737, 586, 713 |
| With that spacing | 101, 116, 118 | 766, 975, 967 | 242, 307, 330 |

A p99 near 100 ms needs an exchange without messages for wide strips too, or tiles of one node that share a broadcast's decoding and join. Neither was built.
