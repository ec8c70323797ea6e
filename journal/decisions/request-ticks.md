# A busy node gives its clients common send times

## Problem

On [one-core machines](../measurements/regional-machines.md) the regional load saturates the cores, and a packet costs about 55 µs outside the node. The loop's pacing
batches the node's own output, but each client sent on its own clock. The requests of a dozen connections reached every cycle, so every cycle had appends, a disk write and a segment for most clients.

The counts come from nine nodes on one host: 80 tiles, 1,200 writes/s and eight clients for each, three sites, an MTU of 1,500, and the pacing fixed at that of a saturated core.
A node had 48 connections. The host was overloaded, so these runs give no latency, and its stalls lower all counts somewhat.

| For one node and second | Before | Ticks 24 ms apart | The least with such ticks |
|---|---|---|---|
| Segments with requests | 841 | 282 | 280: one for each tick and writing connection |
| The node's bare ACKs | 244 | 56 | 0 |
| Socket writes with results and reads | 543 | 289 | 280 |
| Socket writes with watch events | 515 | 384 | 250 |
| Further segments of large responses | 243 | 255 | 255, at today's compression |
| The clients' bare ACKs | 464 | 355 | 250: one for two segments that no request follows |
| Pings and reports of silence, both ways | 28 | 33 | |
| **TCP segments in both directions** | **2,900** | **1,665** | **1,315** |
| Datagrams sent that begin with an append or its acknowledgement | 203 | 174 | 110 |
| Further datagrams of the same flush | 190 | 174 | 174 |
| Datagrams sent to neighbours, and probes | 265 | 231 | |
| Disk writes | 161 | 136 | 84 |

The node's own CPU time has no peak. In one profile, heartbeats took 13%, reads 15%, replication 17% and the system calls for packets 11%.

## Options

| Option | Result |
|---|---|
| A longer interval at each stage: admission, iteration and output | [Tried before](../measurements/regional-machines.md): a fifth fewer packets. It left the clients' segments, and each stage adds its own wait. |
| **The node names the ticks, and all clients send then (chosen)** | One wait, of half an interval on average. The later stages batch by themselves. |
| The node admits requests only at a tick | Not built. A request that a stall has delayed by 3 ms would wait a whole further interval. |
| Watch events wait for a tick too | Not built. It could save 200 packets, but the events that it would hold are those of remote borders and junctions, which are the tail already. |
| Heartbeats wait for an event | Not built. Only 50 socket writes a second hold nothing else. |
| One zstd stream for each connection, so that heartbeats and reads refer to earlier ones | Computed from the dump: 170 fewer segments, and 14 ms of CPU time a second instead of 3.7. That is what the packets cost. |

The schedule travels with responses that leave anyway, and a client forgets it after 2 s. Earlier clients drop the frame, so it needs no negotiation.

## Each interval alone

| Interval, ms | TCP segments | Peer packets for each write | The node's CPU, cores |
|---|---|---|---|
| none | 2,903, 2,876 | 0.54, 0.51 | 0.193, 0.199 |
| 12 | 2,118 | 0.51 | 0.196 |
| 18 | 1,722, 1,884 | 0.49, 0.48 | 0.183, 0.178 |
| 24 | 1,665 | 0.48 | 0.179 |

Three further runs on a quieter host give the latency that idle cores would have under such pacing. Write-to-agreed had a p50 and a p99 of 24 and 64 ms without ticks, 29 and 68 at 12 ms, and 35 and 73 at 24 ms.
Their segments were 3,276, 2,221 and 1,711.

With iterations 2 or 3 ms apart instead of 6, the peer packets rose to 0.53 and the context switches by a third, so the cycles stay.

## On 24 machines

A throwaway build of 04ed8fc0 alternated six settings every 5 s for 240 s. One of six generators missed the start, so the load was 25,400 writes/s, and the balancer made 656 moves.
Each row has 32 seconds, without the first of each period. The latencies are medians over those seconds, and the other figures means over the machines. *By load* is the pacer's own choice.

| Ticks, ms | Iterations, ms | p50 | p99, and its quartiles | Busy, % | The node, cores | Packets in and out |
|---|---|---|---|---|---|---|
| none | by load | 40 | 120 (100, 158) | 72 | 0.275 | 5,050 |
| by load, 10 on average | by load | 37 | 112 (92, 154) | 70 | 0.271 | 4,960 |
| 12 | by load | 36 | 98 (88, 114) | 67 | 0.266 | 4,730 |
| 24 | by load | 41 | 110 (95, 138) | 64 | 0.257 | 4,340 |
| 24 | 3 | 41 | 118 (92, 133) | 56 | 0.227 | 3,860 |
| 36 | 9 | 55 | 129 (112, 197) | 51 | 0.211 | 3,520 |

The floor's p99 was 37 to 47 ms. Seconds without a handover had a median p99 of 107, and those with four or more 142, which is as much as the settings differ.

The pacer spent most of the saving on shorter cycles, although cycles of 3 ms freed 8% of the core at the same p50. They are now the least under ticks.
Fixed ticks of 12 ms were also better than the first ramp, so a node whose backups are 5 ms away or more begins them earlier. Others keep the later ramp, since earlier pacing [harmed the sparse layout](dense-tail.md).

### A second trial

This build also had that policy and [the earlier collections](rare-collections.md). It ran the full load with balancing off, on other machines. The first 50 s had a floor of up to 193 ms and are left out, so each row has 24 or 28 seconds.
In the first row all nodes had their ticks at the same wall-clock times. In the others each node had its own phase.

| Setting | p50 | p99, and its quartiles | Busy, % | Packets in and out |
|---|---|---|---|---|
| By load, 15 ms on average; common phase | 36.3 | 95 (86, 117) | 66 | 3,830 |
| **By load (chosen)** | 35.2 | 86 (81, 104) | 65 | 3,890 |
| By load, and a tick's appends leave before the owner's disk write ends | 35.7 | 89 (83, 101) | 66 | 3,940 |
| By load, and the admission 1.5 ms after the tick instead of 3 | 36.7 | 87 (79, 95) | 67 | 3,880 |
| Ticks of 12 ms, cycles of 3 | 34.3 | 89 (84, 94) | 66 | 3,960 |
| Ticks of 18 ms, cycles of 5 | 38.7 | 88 (79, 102) | 59 | 3,580 |

The guess that a common phase would let neighbours share their packets was wrong. It saved 1% of them, and had the highest p99. That row also followed a change of every node's phase, so
the evidence is weak; the second row did too. The other settings do not differ by more than the noise.

The whole run had a p99 of 110 ms beside a floor of 44, and its four minutes 148, 96, 90 and 104. No write failed, and no tile failed over. Two fifths of the tail were at one machine, whose stalls were stolen time.
The median machine had 27% in the node, 31% in the tunnel and 31% idle. The largest node had 406 MB.

## Tried beside the ticks, and not kept

These ran on one host with ticks of 12 ms. A node then sends about 720 datagrams a second: 400 for replication, 200 with exchanges, 55 for renewals alone, and 65 others.

| Change, alone | Gain | Verdict |
|---|---|---|
| A push's acknowledgement waits 25 ms for another datagram instead of 10 | 0.59 and 0.61 packets for each write, against 0.61 twice | Most exchanges are pushes and rounds. |
| Renewals and their replies also wait 10 ms | 0.58 twice, or half a percent of the core | It takes a fifth of a watch's timeout. |
| Prefetching a heartbeat's subscription, overlap and name | 1% of the node's CPU time | Too little for two more prefetch functions. |

## Cost

A write or a read waits half an interval and 3 ms, in place of the client's own hold and the wait for the next cycle. The interval is 0 until the core is 71% busy, or 53% with remote backups.
It is then 12 ms, and reaches 24 at 86% or 83%.
A caller with one request at a time gets at most one for each tick from such a node.
