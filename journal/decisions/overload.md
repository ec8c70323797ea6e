# Overload: a shared window, and eviction of clients that stop reading

Each figure is one run of a reproduction on a shared machine, before the rewrite for failover, and shows only the order of magnitude.

| case | cause | change | before | after |
|---|---|---|---|---|
| 32 write streams instead of 4 | Each stream could queue 4 MiB, so the node's queue outgrew the commit timeout, and it spent its time on decoding and refusing. | Above 8 MiB in all, a stream stops reading at 64 KiB. | 0.12 of the throughput | 1.34 |
| 1,500 paused watches of 30,000 keys | A queued snapshot counted against no limit until it was encoded. | Queued events count. At the limit snapshots wait, and stalled holders are evicted. | 2,365 MB | 317 MB |
| 40 conflicts of 64 KiB in one cell | An event was split only between cells. | Conflicts beyond 256 KiB keep only their versions. | 5.2 MB | 0.5 MB |
| four surveys with a timeout of 60 s | They held all four slots. | Long surveys have slots of their own. | 4 of 5 short ones failed | 0 of 5 |

**Backpressure, not refusal.** A refusal costs the decoding and invites an immediate retry. A stream that is not read costs nothing, and a
stream with little pending is always read, so a quiet gateway does not wait for a bulk load to end.

**Eviction.** A timeout of 30 s was the only thing that freed a response, so a few stalled clients could hold a whole limit. A shorter timeout
would break slow links. A client is now evicted only while another is being held back, and only if it has not taken 64 KiB in 500 ms. The
others therefore still wait for that long; a share for each connection would avoid it, but clients can open more connections.

**Conflicts.** Splitting one cell over several events would break every client that applies cells by key. Versions are all that a
precondition needs, and `ReadOverlap` still returns the values.

**Compressed requests.** Connect expands a message before the handler sees it, and its decompressor has no access to the call. Reserving the
worst case of 1,032 times the compressed size would admit only a few hundred small requests. The server therefore expands the body itself,
below the meter that counts uncompressed bodies.

**Large overlaps.** A stop of the event loop now looks like a failure. With a million cells in one overlap, a step of the range search took 240 ms of CPU, and the list
of a read or a watch's snapshot 50 ms. Both now visit 20,000 cells between two other inputs. `go test -run - -bench Stalls ./internal/testing/sim/scenario` then shows
2 to 3 ms for the watch, 2 to 73 ms for the read, and 54 to 96 ms for one event of a failover (five runs on a shared machine). The target of 20 ms is therefore missed. The
likely cause, not confirmed, is single large allocations: the list, the hash table and the backlog each grow in one piece. A new owner also read its whole log at once; it now reads 128 KiB at a time.

## One overloaded tile

A tile that was offered more than its node could serve delayed the node's 79 others as much, since all requests shared one queue. The run of [the busiest overlap](busiest-overlap.md) had 85,000 writes/s on it,
24 clients, and two busy loops on its node's core. The host was shared, so only the ratios count. Each cell lists three alternating runs.

| | One queue | Connections take turns |
|---|---|---|
| p90 of the node's median tile, over that of the other nodes' tiles | 9.4, 6.6, 10.1 | 3.2, 3.4, 3.2 |
| Thousands of writes/s acknowledged | 76, 79, 61 | 69, 84, 75 |

No tile failed over in either. The rest of the delay is the core, which the overload fills. The tiles that share a client with the overloaded one still wait with it, because its connection stops being read.

**The first version** let a connection's next 1,024 writes wait for the loop's next admission. With iterations of 15 ms that limited the tile to 68,000 writes/s, and one run refused 64,008 writes of a load that one queue had carried.
On a machine with much steal the limit would have been near the national load. A turn now follows the last at once, behind whatever has been admitted.

**Refusals.** A node whose writes would take over 400 ms to commit refused those of every tile. In the simulator, with a link that one tile overloads five times, 25 of another's 300 writes committed. A tile within its share of 2 MiB is now exempt, and all 300 commit.
