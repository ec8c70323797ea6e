# An overloaded node gets fewer probes, not more

## Problem

In the first run on 252 one-core machines, a few nodes shared tiles with most others. Four minutes after the load had ended, one of them still sent and
received 4,100 datagrams a second, at about 55 µs each. 44 tiles had no owner: the messages of the nodes that waited name two such nodes as the missing replicas, or one after the exclusion of the other.
With a site down, the median survivor sent 1,848 datagrams a second and received 1,181, so over a third went to the dead site.

The simulator had no cost for a datagram. With one (`sim.Degradation.PacketCost`), a node that backs up 40 others and is overloaded twofold for 6 s reproduces the state:
it never recovers, although its core could then serve twice its healthy 338 datagrams a second.

## What the datagrams were

| Source | Behaviour before | Now |
|---|---|---|
| Path checks and loss comparisons | Each path to a dead site probed, directly and through a relay; one false switch tested every path to the site | A budget for each site, which a successful switch refills |
| Relays for a slow node | A full socket buffer drops direct and relayed probes at random, which looked like a failed link | No test during an overload; a late reply needs 12 unanswered direct probes |
| Lag notices | 20 a second to every node that shares a tile | At most 8 in an interval, 5 a second once renewed, and otherwise in the datagram of an answer |
| Probe streams | A queue of 270 ms passed for distance, which starts 10 probes a second in each direction | None during an overload |
| Probes of a silent node | 4 a second, and one for each suspicion | One a second during an overload |
| Health checks | Timeouts started 67 queries a second to the overloaded node | It is no partner, and its timeouts are no symptom |

## Each step, in that simulation

Datagrams a second at the node, about 10 s after its core has recovered. The steps are cumulative.

| Step | Datagrams | Recovers |
|---|---|---|
| Before | 2,916 | no |
| The budget of path probes, and fewer lag notices | 2,836 | no; relayed paths are exempt from the budget |
| No path tests, and slow probes, during an overload | 845 | no; health queries fill the core |
| No health checks with an overloaded partner | 743 | no; the probe streams keep the queue between 270 ms and 1 s |
| No probe streams during an overload | 260 | after 5 s |

The budget matters for a dead site instead. A node that suspects 20 dead nodes sent 192 path probes a second, and now sends under 40, whatever the size of the site.
A cut link between sites of 20 nodes is bypassed as quickly as before: 424 ms without agreement, against 423.

Two of eight seeds then showed one more way in which the node delayed others. Its tiles had excluded it and added it again, and an owner commits nothing while
it waits for the new voter's fence: 500 ms here. An overloaded node is now added only if the tile has no other backup.

## What failed

- Taking every round trip 200 ms above the minimum for an overload. The minimum of a distant node is biased low by its first sample, so it would lose
  the probe stream on which the refusal of writes within 1 s depends. The node's own lag notice is the evidence instead.
- The first model of the core let sent datagrams queue without limit. The node then read nothing for minutes, which a real event loop never does.

## A slow failover was treated as a healed partition

On 24 one-core machines without such nodes, a killed site's tiles had owners after 0.7 s at the median and 2.1 s at most, but the worst tile acknowledged a write only after 4.7 s.
An overlap that had failed for 1 s waited for the congestion window, which starts at an eighth of a datagram and took the cores' delay for a full link. Two tiles of one node waited for it too.
Meanwhile the new owner refused writes to the open strips.

A silence that a new owner ends now needs 5 s to count as an outage, and an overlap within a node never waits. In the simulator, with stalling cores and elections delayed by 1 s,
the slowest acknowledgement fell from 5.2 to 2.1 s.

**No gain, and removed.** Sending the writes of the last 4 s instead of 2 s to a new owner changed no simulated acknowledgement. Load steps of up to 768 KiB instead of 240 KiB on a slow loop were
tried on six processes that got a third of a core: the median outage was 877 to 1,090 ms against 831 to 881, in three runs each. The failover is short of CPU time, in whichever order it is spent.

## The clients' gate opened for good

On 84 machines with a site down, one survivor had 42% steal. A stall of 0.8 s was followed by iterations of 2, 2 and 12 s, and 21,216 writes failed at that node and at the one that it backed up.
Its event loop got 22% of the process's CPU time. The gate that keeps client goroutines behind the loop opened after 500 ms, for a loop that is stuck, and stayed open until the iteration ended.
The runtime preempts the loop every 10 ms, so it then waited behind all retries and probes, which its delay multiplied.

The clients of a late loop now get 20 ms in every 100. The unit test shows that share. A local process that was throttled to an eighth of a core did not show the long iterations, before or after.

## Repairs made such nodes too

Each repaired or temporary replica went to the emptiest node. In a model of 63 machines with 40 tiles each, one failed machine gave a node 21 partners, and a site that stayed down gave one 41, which is every running machine.
An owner's new replicas now go to at most three nodes of a site, and only to nodes below the balancer's limit of 12 partners, unless there is none. The peaks are 7 and at most 12.
A first version counted only the tiles that had been reported since their last change, and so missed its own recent choices: the peak was 15 to 17.

## Failovers without a fault

The idle cluster's 200 handovers in 10 s were the balancer's, and the return of tiles after real stalls. The logs of those stalls show iterations of 270 to 730 ms with 4 to 22 ms of CPU time,
and steal of over 80%. Such a machine cannot be told from a frozen one. A longer timeout for a machine that has stalled before would have avoided about half of the verdicts, and was
rejected because it delays a real failover. Only a node that is itself overloaded now waits longer, by its own lag, since the answers wait in its socket. A refused connection still decides at once.
