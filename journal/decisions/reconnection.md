# All clients reconnect at once

## Problem

The target is that 2,000 clients reconnect, and all overlaps are agreed within 2 s with no failover. One run had 139 failovers, and another did not end in 105 s. Both the benchmark and the product were at fault.

## The benchmark

- Its fault dropped the packets to the client ports for 2 s. That broke no connection, and TCP's backoff then delayed the resumption by a further second. `--fault disconnect:clients` now resets every connection.
- The relay that delays the datagrams between sites ran in the generator's process, behind the goroutines of all clients. The floor probes, which pass only the relay, had a p99 of 2.9 s. The relay now has a process of its own.

With these two changes alone, six nodes and 480 watching clients were agreed after 773 ms with no failover. The old fault on 12 nodes had given 240 failovers.

## The product

A national node has 25 to 250 connections. The stress case below has 700 on each of three nodes, while a real-time process takes half of each core. The disconnection lasts 1 s. Each row is one run on a shared host, and includes those above it.

| Change | Failed writes, of 32,000 | All agreed after |
|---|---|---|
| None | 29,490 | not before the core was given back |
| Client goroutines yield to the event loop, and the [rules for surges](surges.md) | 0 | 11.1 s |
| Owner watches share their responses; waiting calls repeat their suspicion less often; no gateway during a slow handshake | 0 | 6.5 s |
| A watch's time starts once its connection is open | 0 | 8.0 s |

The last two rows do not differ beyond the noise. In both, the generator was late by up to 0.2 and 0.8 s, and the last overlaps were agreed only about when the cores were given back. So this case no longer collapses, and it misses the 2 s.

With 12 nodes and 955 watching clients, three seeds had no failover and no failed write, and were agreed after 2.5 to 4.8 s. The generator, on four cores, was itself 1.5 to 2.4 s late,
so these runs neither confirm nor refute the 2 s. One run with half of each core taken away, whose generator was 7 s late, failed 854 writes.

**Yielding.** Go has no priorities, so the loop waited behind every runnable connection. Those goroutines now pass a gate (`daemon/client_gate.go`), and get slices of 5 to 20 ms between two iterations.

| Alternative | Why not |
|---|---|
| A second processor for the loop | The runtime preempts the loop after 10 ms and gives that processor to the queue too. |
| A timer goroutine that runs the loop's iteration | A timer does jump the queue, but cannot take over from a loop that was preempted in the middle. |
| TLS session resumption | It saves the signature, an eighth of a handshake. The key exchange is 60%. |

**Wrong guess: pace the accept loop.** The first version accepted 16 connections for each iteration. The accepting goroutine then held one place among thousands, and took about 100 a second. The listen queue grew longer than the clients'
timeout, so every handshake was for a connection that had been closed, and the full queue made the nodes call each other's client ports unreachable. Connections are now accepted at once, wait before their handshake, and are dropped if the client has left.
That version also woke all waiting goroutines after each iteration, which for thousands takes a whole slice. They now wake each other in order.

**What the profile showed next.** Only 18% of the nodes' time was handshakes. `WatchOwners` took 16%, because each call built and encoded its own list of all hosted tiles. Calls of `LocateTile` and forwarded probes took 12%, by waking every 25 ms.
The probes existed because a slow handshake with the owner looked like a broken path, so the client opened further connections to gateways that could only forward to the same owner.

**Stale streams.** A watch dates its events from its request. It counted the handshake as transit, and so replaced every stream that took 250 ms to connect. One whose request waited at the node was unsettled for 2 s before it was replaced.
The time now starts once the connection is open, and a stream that has never been in time is replaced after one heartbeat, once.

## What the last overlap waits for

The regional layout was agreed 3.1 s after the disconnection with 1,920 clients on one host, and 5.9 s after it with 192 clients on 24 one-core machines.
A trace of dials, handshakes, probes and events explains the first figure. It used six nodes, 480 tiles and a disconnection of 1 s, on a busy host, so only its counts and its order are reliable.

- With 48 watching and 48 writing clients, all overlaps were agreed after 0.3 s. The backoff alone can take 200 ms.
- With 240 or 480 watching clients, the slowest tile spent most of its time between the dial and the end of the upgrade. Its first events followed within 0.2 s. No client fetched the topology.
- A handshake costs the client about 0.85 ms: 60% for the hybrid key exchange, and a quarter for two signatures. Each client makes three.
- The generator runs all clients on six processors. With 480 clients it used 1.5 cores on average, and was 0.2 to 1.4 s late. Four times that load leaves it no time for 5 s of handshakes.
  The 3.1 s therefore measure the generator, and the target needs a run with the clients on several machines.
- About 30% of the overlaps resumed with a snapshot, in all about 18,000 cells for each node. A tile keeps its recent changes for only 10 s after its election.

The 5.9 s were not reproduced. That run predates the changes of the pacing and of the client gate, and a surge had a p99 of 1.4 s on the same machines.

### No gateway during a reconnection

A quarter of the handshakes were for probes through gateways. A tile's probe is due 500 ms after its first failed call, and every 500 ms or more from then on. One that was due just after the
network had returned found the owner's connection still backing off, or open without input. If it was served first, it also moved the tile to the gateway, with a further watch and a later return.

The client now repeats a failed dial of the owner before it probes. If that dial succeeds, it makes no probe until the connection has been open for 500 ms. A refused dial delays
nothing, and an unanswered one at most 100 ms. Three alternating pairs with 240 watching clients, while the host's load varied threefold:

| | Before | After |
|---|---|---|
| Handshakes with replicas | 780, 819, 825 | 780, 819, 825 |
| Handshakes with gateways | 274, 281, 215 | 87, 162, 72 |
| Changes of a tile's target | 36, 10, 6 | 0, 34, 4 |
| All agreed after, in s | 1.6, 1.4, 1.4 | 1.3, 2.7, 1.2 |
| The generator's greatest send delay, in s | 1.2, 1.2, 0.5 | 0.7, 1.9, 0.5 |

That is 14% fewer handshakes. The times follow the generator's delay, and show no gain beyond the noise. Probes remain where the generator takes over 100 ms to see its own dial succeed.
`TestReconnectionOpensNoGateway` fails without the change. Treating a backup in its handshake as connected was tried first, and missed the owners whose connection had no input yet.

## Not built

- A client opens a connection to each replica of its tiles, so two thirds of the handshakes are not urgent. Delaying them would slow the failover of a node that is frozen just then.
- `WatchOwners` has no filter, so each connection still receives the placements of all hosted tiles.
