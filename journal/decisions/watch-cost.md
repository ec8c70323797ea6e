# What a watch costs

## Problem

With the whole city on 50 one-core machines, adding the watches raised the p99 of an acknowledgement from 65 to 93 ms, and
packets cost more than code. Each watched overlap had a round every 250 ms, and a write to a quiet one needed three messages: the push, the watcher's round and its reply.

## Changes

The figures are for each write, from `BenchmarkWriteCost` in `internal/testing/experiment/citysim`: one seed, 1 ms each way, with reads.
*Sparse* is 96 tiles on 24 nodes and *dense* 1,000 on 25. Each row includes those above it. A burst is an instant at which a node delivers events.

| | Sparse packets | bytes | Dense packets | bytes | bursts | Sparse p50, p99 to agreed, ms |
|---|---|---|---|---|---|---|
| Before | 5.93 | 1,258 | 2.53 | 817 | 0.72 | 5.6, 9.9 |
| One renewal for a pair of nodes, and one phase for a node's watches | 5.56 | 1,101 | 2.34 | 747 | 0.60 | 5.6, 9.8 |
| A push completes the round | 5.18 | 1,073 | 2.21 | 739 | 0.60 | 4.1, 9.4 |
| Its acknowledgement waits up to 10 ms; rounds do not loop | 4.99 | 1,054 | 2.12 | 729 | 0.60 | 4.1, 9.1 |
| Removed: a broadcast's acknowledgement waits too | 4.97 | 1,054 | 2.12 | 728 | 0.60 | 4.1, 8.8 |

A broadcast's acknowledgement already shared a round's datagram. Of the 2.12 packets that remain, 1.14 are appends and their
acknowledgements, 0.35 probes and their replies, 0.21 pushes, 0.17 replies, and 0.04 renewals.

## Choices

- **A renewal is a request and a reply.** The prototype pushed it one way, which saves 0.02 packets when dense and at most 0.18 when sparse. But then it needs the
  clocks, and each neighbour's heartbeats reach the client at a different time. A request also replaced the held heartbeats and the special case for two tiles on one node.
- **At most 512 overlaps share a phase,** so that a packed node does not deliver 3,000 heartbeats in one iteration. The table predates that limit.
- **Two tiles on one node still encode their exchanges.** Their cells must be translated between two sections anyway, and no packet is involved. Not measured.
- **A watch with a timeout below 100 ms uses rounds,** so that all renewals have one timeout.

## What failed

- An overlap first counted as quiet 30 ms after it had *sent* cells. At a round trip of 40 to 90 ms every overlap was then quiet, the follower's second push had no version, and
  watches became unsettled. The interval now also runs from the acknowledgement.
- A late renewal first became a round for each overlap, and a round that was too slow began the next at once. On a saturated link both kept the queue full: in `capped` at 48 tiles,
  seed 1, over 100 overlaps were still unsettled 4 s after the heal. In that run the balancer moves a busy tile, before the cut, to a machine that
  then offers 115% of its cap, as it did before this work. The caps are twice the steady traffic, so each saving tightens them.
- A push to a watcher left in the gossip class, which starved on that link, and its sender then ignored the watcher's rounds. It now leaves as a round. Seeds 1, 3, 5 and 7 then have no unsettled
  overlap at the heal, and seeds 2, 6 and 8 agree in 0.9 to 2.1 s. Seed 4 takes 4.0 s and misses the target.
- A round that replaced an unanswered renewal got a timeout of its own, which left a watch without an event for 514 ms. It now inherits the renewal's.
- The event loop read the clock before it read datagrams. After a pause between the two, a stamp or a lease would have counted from before its arrival. The simulator cannot show this; it was found by reading.

## The lease on a slow network

At a round trip of 40 to 90 ms, most of a lease of 120 ms has elapsed when it arrives, and one of six busy watches had an unsettled event in 10 s. Renewing the lease
one round trip early did not help (two of six), because only one probe is in flight. A probe now carries its sender's round trip, and the backup adds that, up to a third of the failure
timeout, to the lease and to a successor's wait. None of the six then has an unsettled event.

## One phase on a busy node

A national node has 1,600 watched overlaps, and so four phases. Each has its own renewal for each neighbouring node, and its own segment for each client. While its machine is over half busy, and for 10 s afterwards, a node checks four phases together.
A change of the phase shortens one interval and lengthens none. The counts are for each node and second, in two alternating runs of [nine nodes](delta-responses.md) on a busy host.

| | Four phases | One |
|---|---|---|
| Datagrams sent | 684, 707 | 662, 649 |
| TCP segments in both directions | 2,086, 2,111 | 2,068, 2,044 |

The simulator's regional layout of 24 nodes sent 727 and 709 datagrams, with a p99 of 102 and 100 ms. By the profile below, such a check holds the core for about 3 ms, in three parts.

## The CPU time of a heartbeat

On 216 one-core machines, the checks, the renewals and their reports took 6% of a node's CPU time, which is 1.3% of the core, or 2 µs for each heartbeat. Nearly all of that is cache misses. 88% of the overlaps have both tiles on one node.
The shares below are from `perf`, in two runs of all three builds at once on a busy host, with three nodes each.

| Change | Share of the node's CPU time, % | Verdict |
|---|---|---|
| None | 5.5, 5.7 | |
| Prefetching each pointer step of a check and of a report | 5.5, 5.4 | Not kept. The prefetches took the time that the loads had taken. |
| That, and a renewal within one node has no message and one pass less | 5.2, 5.4 | Not kept. It gains under 0.1% of the core. |
| A list of unchanged overlaps, whose heartbeats read no endpoint | at best 1 | Not built. Every join, message, gap and change of owner would have to remove an overlap from it, and an omission would be a false `AGREED`. It could free 1% of the core. |

The guess that the loopback message and its map were the cost was wrong. The two endpoints, their strips and the subscription are, and a renewal reads them however it travels.
