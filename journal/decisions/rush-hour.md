# What a write costs in the rush hour

## Problem

The rush hour puts 24,000 writes/s on a one-core node for about 12 s, spread over its 80 tiles. On 216 machines at 5b7b50f2 such a node got a third of its core. The tunnel and
interrupts took over 40%, and the host 13 to 20%. Its writes waited up to 10 s. Bytes therefore count as much as CPU: each costs about 39 ns there.

The figures below are from three pinned nodes in three sites on one busy host, paced as on those machines, with the district on one of them. [cache-misses.md](cache-misses.md) has the method, and the CPU's part.

| kB/s of that node at 5b7b50f2, and 24,000 writes/s | |
|---|---|
| Its log, which leaves twice: writes, learned cells, log rewrites | 740, 470, 140 to 640 |
| To clients, after compression: mostly events; mostly results of writes; tile reads | 1,400; 560; 110 to 200 |
| From clients | 730 |

A write of this load holds about 10 bytes. With its result, its event and two copies it needs about 60 by estimate, and it took 240.

## Each change alone

These pairs had 15,000 writes/s on the node, except for the last. Peer bytes are those of all three nodes.

| Change | Without | With |
|---|---|---|
| A watch of the Go client gets small changes without their names: kB/s to clients | 1,426 | 1,102 |
| A tile that is written all the time logs learned cells every 1.1 to 1.4 s instead of 0.1: peer bytes for each write | 172 | 158 |
| The client merges a tile's requests from one unanswered request on, instead of four: peer bytes, and kB/s from clients | 158, 548 | 147, 505 |
| The client spaces a tile's requests by the node's backlog. With 38,000 writes/s on half a core: p50 and p99 in ms, in two pairs | 860, 7,078; 823, 6,193 | 532, 3,047; 528, 2,654 |

The first two were measured in one pair, since each changes only its own figure.

**Learned cells.** At first every node postponed them. A second's cells then left in one record, behind which commits queued on a slow link, and `TestDefaultPolicyRepairsOverlapsAcrossTheCut` failed.
In `capped` at 48 tiles, 3 of seeds 1 to 16 missed the p99 target of 1.5 times the steady one, with up to 2.19; 5b7b50f2 has at most 1.33. Now only a machine that is more than half busy postpones them,
and the worst seed has 1.40 (`TestNodeWithSpareTimePostponesNoLearnedCells`). A machine that is both busy and short of bandwidth still has the larger records. The pair above was not repeated.

**The backlog.** An overloaded node did not become much more efficient. It took its queue in order, a few writes of each tile at a time, so nearly every write still had its own exchange and event.
The client's batches should have grown, but its estimate of the round trip rises by an eighth in each round trip, and every read sends the waiting writes along. A tile now looks at the age of its oldest
unanswered request, less its fastest commit and 50 ms, and sends once in that time. The node then gets several writes of each overlap together, and a write takes 13 µs instead of 15, and of 20 without a backlog.
The pairs above waited half of that time. The whole time, up to 1 s, gave a p50 of 272 and 295 ms against 399 and 369. The limit is 500 ms.

The price is paid when commits turn slow without a queue, as on a slow disk: a write then takes up to twice as long, and at most 500 ms longer. The end of a stall releases the waiting writes with the next answer.

## Not built

| Option | Why not |
|---|---|
| Zstandard, a better S2 or Huffman codes for responses | On recorded responses they saved 6 to 24% of S2's output, for several times its CPU. |
| Merging a tile's first request too | No fewer bytes: 149 against 150. |
| Rarer log rewrites, which are a fifth of the log | The bound on a log is a promise. |
| Logging learned cells only in log rewrites | A new owner's neighbour repeats the writes of the last 2 s. Beyond that, every busy overlap would need a search at a failover. |
| A denser record, or results of writes as differences | By estimate 3% and 2% of a real core, for a stored format and a frame. |

## What remains

At 24,000 writes/s the node sends 3 MB/s to its backups and 1.3 MB/s to its clients, and receives 0.7. The busiest overlap is [as it was](busiest-overlap.md): none of these changes moved its cost, 0.1 cores
for 17,000 writes/s, because its writes were merged and in the cache already.

A run on 216 more contended machines at 135981bb, which had only the prefetching and the first change of the table, failed 3.7% of its writes. The two worst nodes spent under a tenth of their CPU on accepting and committing
writes. They handed tiles over for lack of CPU time nine or ten times, and took them back.
Their iterations took 60 to 440 ms, and after each the clients' goroutines get at most 20 ms. Results waited 1 to 4 s for their goroutine, and requests 0.1 s for the loop. Clients took the node for silent, and connected again.

These pairs imitate that on a very busy host, with 240 clients and a third of a core for the node. Rates are those of the whole cluster, of 27,600 writes/s.

| Pairs | Acknowledged writes/s | p99, s | Agreed events, % | Failed writes |
|---|---|---|---|---|
| Nodes of 5b7b50f2, with a client that does not merge earlier or wait for a backlog | 20,517, 15,824 | 9.3, 10.4 | 86, 76 | 849, 1,843 |
| The present nodes, with that client | 26,158, 18,863 | 6.0, 8.5 | 63, 63 | 0 |
| The present nodes, with that client, in two other pairs | 20,431, 23,367 | 9.0, 4.1 | 62, 67 | 0 |
| And with the present client | 22,669, 26,508 | 6.8, 2.6 | 68, 73 | 0 |

The lower share of agreed events is not explained. **Not kept:** a slice for the clients of half the iteration, up to 80 ms. In five pairs at a quarter or a third of a core, it agreed more events in all and had the lower p50 in four.
But it had the lower p99 in only three, and handed more tiles over in four, because the loop then lags longer.
