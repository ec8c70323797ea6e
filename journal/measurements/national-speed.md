# Where the national load's time goes

## Questions

One host has neither the cost of a packet nor the stolen time of small machines, and 24 machines have neither the busiest overlap nor the few very slow machines that make the tail.
The smallest cluster with both has 216 one-core machines and 36 four-core generators.

1. Where does the time go before any change, and how does the typical write's wait divide among ticks, admission, cycles and queues?
2. Is the default still worse than balancing off?
3. What do the rush hour and a killed site cost, now that overload no longer sustains itself?

The pacing is then tried on 54 machines and nine generators, which have about six slow machines, at a quarter of the cost.

4. Which ticks and cycles give a machine with headroom the shortest typical write?
5. Do longer ones take a saturated machine, or the survivors of a site, out of saturation?

## Method

All runs are `tools/measure-machines.sh`, with an MTU of 1,500 and round trips of 7, 15 and 20 ms. The 216 machines have 17,280 tiles, 259,200 writes/s and 1,732 clients.
They differ in speed by up to a factor of two, and their traffic passes through a tunnel on the same core. Times are in milliseconds.

The limit is the *floor* of the same run: probes that make only the messages and fsyncs that the promises need, over plain UDP. It has two faults.
It includes the wait for the busy cores, so it falls when the nodes use less of them. And its responders survive a killed site, so in a kill it has round trips of 7 or 15 ms, where the survivors' commits need 20.

The tunnel adds two effects at this size. In every other second each machine's tunnel sends about 4,500 more segments, all at the same time. The floor's p99 then rises from about 50 to 72 ms, and
the nodes' from 140 to 220. A packet above about 1,330 bytes is also split in two.

## At 0971154d

An independent model-run test made these single runs, with four trial patches: 1 and 2 limit the suspicions and the clients' probes for each owner, 3 hands a lagging owner's tiles to its backups, and 4 keeps a queue out of the probe interval.
The patched runs had other machines of the same kind.

| Build | Balancing | Run | Failed writes |
|---|---|---|---|
| Unpatched | off | no fault | 0.7%, rising |
| Unpatched | on | no fault, then a busy loop on three machines | 1.4%, beginning before that loop |
| Unpatched | off | a site killed for 20 s | 4.2%, and tiles down 2 minutes after the load |
| Unpatched | on | a power loss of all, at half the load | 6% still, 45 s after the restart |
| All four patches | off | no fault | 0, with a p50 of 48.6 and a p99 of 610 beside a floor of 19.5 and 151 |
| All four patches | off | a site killed | 9.0%, with 16,485 handovers |
| Patches 1 and 2 | off | a site killed | 1.9%, nearly all on the machine with the busiest overlap |

**Patch 3 failed.** It passed its script on one host, and at scale it gave tiles to backups that then lagged too. [Shedding](../bugs/overload/k293-slow-owner.md) therefore asks whether the receiver has room.
In the healthy run, half the load still took 49 cores instead of 57. Balancing raised the datagrams for each write from 0.73 to 1.04, and made 1,684 moves in 70 s.

## Before the work on speed

These are single runs of 5b7b50f2 with default settings and `SEED=21`, in this order on one cluster. No checked value was wrong. One to six generators sent over 10 ms late at the p99.

| Run | Failed writes | p50, p99 | Floor | Ratios | Reads agreed, % | Moves | Peer datagrams a second |
|---|---|---|---|---|---|---|---|
| Healthy, 30 s | 0 | 39.7, 206 | 17.5, 67.6 | 2.3, 3.0 | 98.98 | 621 | 200,000 |
| Rush hour, 30 s | 38 | 60.2, 5,014 | 17.8, 70.7 | 3.4, 71 | 98.2 | 468 | 219,000 |
| A site killed: 2 to 20 s afterwards | 0 | 114, 1,720 | p99 86 | 20 | 75.9 | | 166,000 |
| The 25 s after its restart; the next 25 | 0 | 117, 918; 54, 360 | p99 78; 81 | 12; 4.4 | 83.4; 96.3 | 223 in the run | 244,000 |

The median tile of the killed site was agreed again after 1.3 s, and the slowest after 19 s.

### The healthy run

| Phase, by machine | p50: half | 90% | last | p99: half | 90% | last |
|---|---|---|---|---|---|---|
| Send to acknowledgement | 36.9 | 47.1 | 86.0 | 106 | 188 | 1,049 |
| Acknowledgement to agreed | 0.7 | 1.5 | 13.3 | 49.2 | 94.2 | 1,049 |
| Both | 38.9 | 51.2 | 102 | 127 | 238 | 1,704 |
| Floor | 13.8 | 22.5 | 29.7 | 55.3 | 90.1 | 377 |

| % of the core | Computing: the node | Sending: its system calls | Sending: the tunnel and other processes | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|
| Median machine | 19 | 8 | 29 | 6 | 1 | 5 | 32 |
| 90% | 22 | 9 | 33 | 7 | 2 | 15 | 40 |
| The machine with 36% of the slowest writes | 26 | 7 | 37 | 7 | 1 | 16 | 5 |

Eight machines had 72% of the slowest 1% of the writes, and all eight had at most 10% of idle time. Four were slow processors, one of them with 6,650 writes/s, and four lost 39 to 48% of their time to their hosts.
The busiest overlap was on a fast machine, and had a p99 of 147. So the tail is saturation, on the few machines that are weak for their load.

### The typical write

A throwaway build timed each stage, with balancing off and 31 of the 36 generators. These are medians of the machines' medians, in the seconds without the tunnel's burst. The ticks were 12 ms apart and the cycles 3.

| Stage | ms | Of which the floor also has |
|---|---|---|
| The client waits for the tick | 7.5 | 0 |
| To the node's decoder and back from its socket: two tunnels each way, and the wait for a cycle | 7.7 | the tunnels |
| Admission | 0.6 | 0 |
| Commit | 16.7 | 8.7, the least round trip to the backup with its fsync, and the tunnels' queues |
| of which a datagram waits in a socket for its cycle, twice | 2.2 | 0 |
| of which the backup's iteration, with an fsync of 0.8 | 1.5 | 0.8 |
| The result waits for the connection's sender | 1.2 | 0 |
| Acknowledgement to agreed | 0.7 | 0 |

Ticks are the largest avoidable wait, and cycles the second. Admission is not the problem. The run was meant to compare balancing too, but most generators' results were deleted by mistake before they were copied.

## After the first changes

### Questions

The simulator cannot say whether the new balancer relieves the real slow machines, nor whether the survivors of a site now leave saturation. It takes the 216 machines again to have both.

6. Does the healthy tail fall once the balancer has had a minute, and which pacing is better at this size?
7. What do the rush hour and the kill still cost?
8. That rush hour failed writes. Is the cause shedding, the clients' short share of a stalled node, or only the slower machines? 54 machines have one node in the district at a time, which suffices.

### Results

This is 135981bb with shorter cycles and the stage timers, on machines whose median lost 10% of its time. It has no run of the earlier code beside it.

| Run | Failed writes | p50, p99 | Floor | Reads agreed, % | Handovers for moves; for overload |
|---|---|---|---|---|---|
| Healthy, 64 s after 48 of warm-up | 0 | 53.0, 307 | 21.2, 148 | 98.5 | 1,592; 87 |
| Rush hour | 3.7% | 121, infinite | 24.1, 174 | 94.7 | 298; 578 |
| A site killed, with only 13 of the 36 generators | 20 | 49.7, 1,737 | 17.8, 119 | 95.3 | 697; 113 |

By machine, the healthy p99 was 229 at half of them, 492 at 90% and 2,359 at the last, beside floors of 78, 221 and 655. The median core had 22% in the node, 8 in its system calls, 30 in the tunnel, 6 in interrupts, 10 stolen and 21 idle.

6. The balancer took tiles from 43 machines and missed the two worst, and the controller's node had 44% in its own code. [Both were then changed](../decisions/balancing-slow-machines.md). The shorter cycles [raised the p99](../decisions/remote-pacing.md).
7. The rush hour's nodes shed up to 62 tiles in 2 s, and had them back seconds later. Their results meanwhile waited up to 4 s for the connection's sender. A node now sheds only if it has lost CPU time.
   The kill is no valid run, because its start time left the generators too little time to prepare.
8. Not answered. The results of the three generators with the district were too large to copy, and the cluster had been released before that was noticed.

## After the work on speed

### Questions

Sets of machines differ by more than the changes do, so only one cluster can compare them.

9. On the same 216 machines, what are the healthy run, the rush hour and the kill of the final code and of 5b7b50f2?
10. Is the default now no worse than balancing off?
11. Does a longer share for the clients of a stalled node help the rush hour?

### Results

These are single runs on one cluster with `SEED=33`: first those of dbb32a2e, then the kill, the healthy run and the rush hour of 5b7b50f2. No checked value was wrong, and 6 to 15 generators sent late.
The machines were worse than the first set, with a floor's p99 of 110 to 190 instead of 68. This seed also puts the busiest overlap between two sites.

**The order favours the new code.** The old code began with the tiles where the earlier runs had left them, and its own balancer's moves then added up. Its median steal was 13 to 16%, against 7 to 12%.
Each healthy run with balancing had 50 s of warm-up, so that the balancer had acted.

| Run | Code | Failed writes | p50, p99 | Floor | Ratios | Reads agreed, % | Datagrams for each write |
|---|---|---|---|---|---|---|---|
| Healthy | 5b7b50f2 | 0 | 76.8, 545 | 22.5, 126 | 3.4, 4.3 | 92.4 | 0.95 |
| | new, balancing off | 0 | 49.4, 819 | 20.1, 193 | 2.5, 4.2 | 97.0 | 0.68 |
| | **new** | 0 | **49.4, 326** | 20.4, 169 | **2.4, 1.9** | 97.6 | 0.75 |
| Rush hour | 5b7b50f2 | 439,875, or 5.7% | 161, infinite | 23.4, 111 | | 81.2 | 1.10 |
| | **new** | **1,379, or 0.018%** | 95.7, 7,274 | 21.6, 117 | | 96.0 | 0.73 |
| A site killed for 20 s, of 80 | 5b7b50f2 | 640,864, or 3.1% | 177, infinite | 23.4, 125 | | 60.7 | 0.85 |
| | **new** | **39,063, or 0.19%** | 112, 21,234 | 22.5, 123 | | 76.1 | 0.74 |

| The kill | 5b7b50f2 | New |
|---|---|---|
| The median tile's outage, s | 8.4 | 3.4 |
| p50, p99 from 2 s on | 416, infinite | 239, 36,438 |
| Handovers in the 25 s after the restart | 1,600 | 5,338 |
| Failed writes and p99 in the next 25 s | 51,802; 12,321 | 0; 1,499 |

9. The new code fails a 300th of the writes in the rush hour and a 16th in the kill, on machines where both overload the old code. The first set had failed 38 and none.
   The healthy p99 is within twice the floor in this one run, but that floor is high, and in its three parts of 10 s the ratio was 2.5, 1.5 and 1.9. The ratio of the p50 is that of the first set.
10. With balancing the p50 is the same and the p99 less than half, for 9% more datagrams. The run without it was the first after the preload, and had 10 s of warm-up.
11. Not run.

The client's wait for a backlog ([K402](../bugs/clients-and-watches/k402-refused-write-looked-like-backlog.md)) and the balancer's backoff were corrected after these runs. All clusters of this page used 367 core-hours.

### Where the time goes

This is the new code's healthy run.

| Phase, by machine | p50: half | 90% | last | p99: half | 90% | last |
|---|---|---|---|---|---|---|
| Send to acknowledgement | 41.0 | 73.7 | 111 | 147 | 410 | 3,670 |
| Acknowledgement to agreed | 0.9 | 5.1 | 29.7 | 65.5 | 139 | 6,554 |
| Both | 45.1 | 86.0 | 139 | 172 | 459 | 6,816 |
| Floor | 18.4 | 38.9 | 69.6 | 73.7 | 188 | 1,638 |

| % of the core | Computing: the node | Sending: its system calls | Sending: the tunnel and other processes | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|
| Median machine | 21 | 8 | 29 | 6 | 1 | 7 | 25 |
| The same under 5b7b50f2 | 23 | 8 | 33 | 6 | 1 | 13 | 15 |
| 90% | 24 | 8 | 33 | 6 | 2 | 25 | 34 |
| The kill: the survivor with 64% of the slowest writes | 26 | 9 | 39 | 6 | 0 | 18 | 2 |
| The rush hour: the machine with 76% of them | 29 | 7 | 31 | 6 | 1 | 15 | 11 |

The last four machines had 42% of the slowest 1% of the writes. They lost 25 to 52% of their time to their hosts, and had floors of 188 to 262. One of them also lost and regained tiles throughout the run.

### The packed city

These are three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine, of `sheaf bench --tiles 2000 --overlaps 40000 --nodes 12 --machines 4 --duration 8s --warmup 3s --seed 77 --rate RATE`.
No write failed and no check did. The three commands together took 7 to 12 s longer with the new code, outside the measured intervals, and the cause is unknown.

| Writes/s | 0971154d: p50 | p99 | 4755ea15: p50 | p99 |
|---|---|---|---|---|
| 60,000 | 4.4, 4.2, 3.5 | 14.5, 10.9, 8.8 | 3.9, 4.4, 3.3 | 11.5, 12.7, 9.8 |
| 240,000 | 29, 34, 24 | 90, 103, 70 | 26, 29, 20 | 72, 87, 55 |
| 480,000 | 403, 344, 252 | 1,704, 1,524, 1,286 | 138, 139, 125 | 897, 958, 741 |

## What stands in the way

| Target | Reached | The obstacle, and its measurement |
|---|---|---|
| Healthy p50 within 1.5 floors | 2.4 | Packets take 43% of the median core. Removing the ticks saves their wait, costs 13 points of the core, and still gives [twice the floor](../decisions/remote-pacing.md). At the same ticks, a node sends 640 datagrams a second where [about 470](../decisions/peer-traffic.md) are needed, and exchanges 1,930 TCP segments where 1,530 are. So the aim of halving the packets failed, and no framing can meet it. |
| Healthy p99 within 2, and then 1.25 | 1.9 in one run | The machines that lose a quarter to a half of their time. The balancer needs 15 to 25 s to relieve one. On idle cores [junctions](../decisions/avoidable-rounds.md) need two commits, which bounds the ratio at about 1.4. |
| 99.9% of the reads agreed | 97.6% | A read's confirmation and round must fit into 100 ms, and the floor's own p99 was 169. On 54 healthy machines at two thirds of the load, with a floor of 37, it was 99.97%. |
| A killed site: no failure, agreed in 2 s, twice the floor | 0.19% failed; median tile 3.4 s; some never agreed in time | A survivor needs about half as much again, and the median core has a quarter to spare. With a site down every commit needs the one remaining partner, so [nothing can be shed](../decisions/takeover-cost.md). One survivor with 6,300 writes/s had 2% of idle time, and 64% of the tail. |
| No failure in the rush hour | 0.018% | 24,000 writes/s exceed one slow core for 12 s, which is shorter than any move. In the model only [interleaved regions](../decisions/placement.md) end the failures, for 22% more datagrams all day. |
| Batches 3 times Valkey's; the watcher's p99 0.6 | [2.3; 0.77](performance-peers.md#against-0971154d) | One event loop owns a tile, and is 90% busy at 1.6 to 2.3 µs for each write. A commit waits twice for the disk, and passes seven threads. |
| Packed p99 at 480,000 writes/s half of 0971154d's | 0.59 | [The junctions' exchanges](../decisions/packed-tail.md) on twelve full event loops: with 0.2% of such writes instead of 4%, the p99 is 105 ms. |
