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

## After the work on speed

### Questions

Sets of machines differ by more than the changes do, so only one cluster can compare them.

9. On the same 216 machines, what are the healthy run, the rush hour and the kill of the final code and of 5b7b50f2?
10. Is the default now no worse than balancing off?
11. Does a longer share for the clients of a stalled node help the rush hour?
