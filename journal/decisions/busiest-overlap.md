# What the busiest overlap costs

## Problem

The busiest overlap of the national load has 19,000 writes/s, 6% of all, so its machine decides the p99. On [one-core machines](../measurements/regional-machines.md)
each packet costs about 55 µs outside the process, which is 39 ns for each byte of a full packet. The first question was how many packets that overlap needs.

```sh
sheaf bench --tiles 480 --nodes 6 --machines 6 --sites 3 --site-round-trips 7ms,15ms,20ms --pin-nodes \
  --rate 7200 --overlap-read-rate 1200 --tile-read-rate 60 --busiest-rate 19000 --duration 12s -- --disable-balancing
```

That ran with a loopback MTU of 1,500 on a shared host, so only counts are given. Both tiles were on one node, with 78 others. The node used 0.16 cores more than the
other five, or 8 µs for each write, and no function had 4% of its profile. Its 3,900 data packets a second would cost a real machine 0.21 cores, so bytes came first.

## Limit and result

A write of this load holds about 10 bytes of information: one of 25 keys, and a random value. It arrives once and leaves twice, and its result is a timestamp.

| kB/s at the node, with its other tiles' 1,300 writes/s | Limit | a43ff3ac | Compressed requests | And merged by batch | And fewer log rewrites, not kept |
|---|---|---|---|---|---|
| From clients | 200 | 1,410 | 501 | 447 | 474 |
| To clients, mostly the other tiles' reads and events | | 1,209 | 1,159 | 1,086 | 1,160 |
| To and for backups | 500 | 1,820 | 1,804 | 1,810 | 1,540 |
| Data packets a second | | 3,970 | 3,240 | 3,090 | 3,080 |

Each column is one run. The packets follow the size of the batches, which followed the host's load.

- **Compressed requests.** A write took 52 bytes, most of them the names of its strip, field and key. The client compresses each run of writes from 1,400 bytes on, for a node that offers it.
- **Merged by batch.** A tile's requests already waited for their connection's next batch, and left in it one by one. They now wait in the tile's queue, and [merge](merged-requests.md) when the batch leaves.
  With 300 writes/s on each of 120 tiles, as in the rush hour, a write took 33.0 and 30.4 µs instead of 33.5 and 32.1.
- **Fewer log rewrites.** The busy tile logged 410 kB/s of writes, and 200 kB/s of log rewrites, mostly receipts: it reached the 128 KiB of a rewrite more than three times a second. A trial spaced them by 2 s, unless the log reached 1 MiB.
  That saved 1% of a real core on one machine, raised the documented bound on a log, and failed five scenarios of memory limits and retention.

## Not built

| Option | Why not |
|---|---|
| Log only the last write of a key in a merged request | A stream of changes and a replay list every write. |
| A record format for merged requests, with a slot for each key and results derived from the cells | About 13 bytes for each write instead of 23, on paper. That is 350 packets a second, or 2% of a core, for a second stored format. |
| Zstandard for responses | By estimate, its 5 to 8 ns for each byte cost as much as the packets that it would save. |

## On real machines

In the first national run, before these changes, the overlap's machine was 73% busy without its steal, against 68% for the median machine, and 1% of its requests took over 100 ms in the node.
The overlap's p99 was 125 ms, and that of all writes 260 ms. One core therefore carries it, and further savings were left for [the balancer](balancing-regions.md).
