# Preparing the national run

## Problem

The national load needs 252 machines, so it gets few attempts. The generator had one client for each shard, checked the cells of one read in 64, and gave
the whole rush hour to one shard. The national topology had not run on 252 real processes. All figures here are single runs on one busy host with 32 cores.

## Coordination

| Option | Result |
|---|---|
| A start time that every machine is given | Chosen. `preload` prints how long a shard prepares, so the time can be chosen. |
| A barrier through keys in the cluster | Not built. The machines that kill their nodes would have to poll it, and one missing shard would stop all. |

The script refuses a machine whose role or site does not match its index, since a wrong order would silently put clients in the wrong site.

## The generator

One of 24 shards ran at its full share against 252 nodes: 8,850 writes/s, 17,200 watched overlaps and 82 clients.

| Figure | Value |
|---|---|
| Preparation | 7 s, of which about 5.7 s read and plan the whole topology. That part does not follow the shard's share. |
| Preloading 452,000 keys | 1 s |
| CPU | 2.05 cores. A fifth handles watch events, and 8% checks reads. |
| Live heap | 473 MB with the whole topology, 124 MB once it is released, and 237 MB with the clients and watches |
| Collections under load | 25 to 60 ms every 5 to 10 s. With `GOGC=off` and a resident heap of 7 GB, a smaller shard had none in 44 s. |

On separate four-core machines, a shard of 9,600 writes/s and 12,800 watches was 60% busy and late, so the national run gets 42.

**Checking every read.** The national reads list about 4 million cells a second. The verdict on a cell depends only on its bytes, its tile and the read's status, so a
hash of those replaces a repeated check. In a run of 480 tiles, 4% of the cells belonged to another shard's keys. Checking those would need that shard's history, so the report counts them.

**The rush hour** is 120,000 writes/s in one district. Dividing each tile's strips among all shards would multiply the watch streams. Only the tiles on the district's path go to the shards in turn.

## What broke in the product

| Finding | Figure | Outcome |
|---|---|---|
| The creating node encoded 19 MB for each state request that it then refused | The state reached all nodes after 195 s | 20 s, by refusing first |
| The busiest key has 4,900 writes/s, and a producer 128 requests in flight | At a round trip of 27 ms, a p50 of 3.8 s | The client now merges queued requests |
| net/http dials for each request that finds no connection | After a site's loss, 346 clients opened 14,000 sockets in 2 s, and kept 25 idle ones each | Concurrent calls share a dial, and idle connections close |

A failing tile lists every seed as a possible gateway, and the benchmark had made all 252 nodes seeds. A limit of eight did not end the storm, and would hide a reachable
seed, so it was dropped. The benchmark now lists at most five.

## What did not work

No run of 252 processes with a killed site or an apply gave a result. The host's cores were full, nodes were silent for over a second, and the failovers fed themselves.
The first runs were also starved for another reason: the script gives each node a session, and the kernel's autogroups then gave the nodes 252 shares against the generators' one.
Those runs do not show whether separate machines would recover. They did show that a backlog of reads kept a shard from ending, so such reads now fail unsent.

With that change, 63 nodes and six shards ran the killed site to its end, on a host so busy that the floor's p99 was 9 s. The report named every shard as late, and found no wrong value in
5.3 million cells after 357,000 writes of unknown outcome. The shared dial has only its unit tests: no run at scale was quiet enough to measure it.

## The protocol at that size

The simulator killed a site for 5 s, with 80 tiles on each node, 4 overlaps for each tile, one key in each strip and a twentieth of the load, evenly spread. It counts no CPU time.

| | 24 nodes | 252 nodes |
|---|---|---|
| Slowest acknowledgement, ms | 229 | 269 |
| p99 from the second after the kill, ms | 60 to 71 | 72 to 74 |
| Highest p99 of a second of the return, ms | 85 | 90 |
| Packets/s of the median node, in and out: healthy, and in the second of the kill | 600, 1,300 | 750, 1,640 |
| Peers of the median node in those seconds | 11, 21 | 12, 97 |
| Packets/s of the busiest node during the return | 2,100 | 7,500, on the controller |

Only the last two rows grow with the cluster. At 63 nodes, relay requests accounted for most of the further peers.

## A one-core node's share

An idle node of the 252 took 0.01 cores, and 0.04 while the balancer moved 46 tiles a second. The controller's node took 0.1 when idle, and 0.25 after a site's loss.
A node's own load is that of the regional layout. The exceptions are the busiest overlap, whose 18,500 writes/s took 0.48 of a pinned core without any cost for packets
outside the process, and the rush hour, which puts 24,000 writes/s on each of five nodes and moves by 40 tiles a second.
