# A node sends the Go client only what it lacks

## Problem

A national node exchanged about 2,300 TCP segments a second with its clients, and each costs about 55 µs outside the process. A full one costs twice that on the measured machines, whose tunnel fragments it.
A dump of the nodes' output showed where the bytes went.

All counts are for one node and second. They come from nine nodes on one busy host, with 80 tiles, 1,200 writes/s and eight clients each, three sites, an MTU of 1,500, and the pacing fixed at ticks of 12 ms.

| Before | Count | KB before compression | Further segments |
|---|---|---|---|
| Heartbeats: a name, a version, a digest and a residual of 0 | 6,300 | 240 | 65 |
| Tile reads, of about 1,100 cells | 10 | 750 | 138 |
| Overlap reads, of about 27 cells | 185 | 410 | 34 |

## Options

| Option | Result |
|---|---|
| A bitmap of the overlaps that are still agreed | Not built. It loses the order of the events, and a byte for each fits in one segment too. |
| **A heartbeat names the slot of an earlier event (chosen)** | 1 or 2 bytes instead of 38. The node says which event fills a slot, so neither side infers the other's state. |
| A denser encoding of a read | Not built. S2 leaves 19 bytes of a cell, and its value and timestamp need about 10. |
| One zstd stream for each connection | [Computed before](request-ticks.md): it costs as much CPU time as it saves. |
| The client names the change numbers that it has | Not built. It would save the encoding too, but views, purges and the flag `settled` would each need a rule, and a mistake would be a wrong answer. |
| A hash of each strip in the request | Not built. By the load's rates, over half of the strips change between two reads of a tile. |
| **A delta of the encoded response's top-level fields, with a checksum of the result (chosen)** | It knows nothing of cells, any codec can decode the result, and either side may forget a base at any time. |

## Gain

The two changes concern different connections, so each has its own rows. These are two alternating runs, after 20 s of warm-up.

| | Before | After |
|---|---|---|
| Heartbeats: the node's segments on connections with watches | 583, 600 | 546, 518 |
| Reads: its segments on connections with writes and reads | 631, 648 | 493, 466 |
| The clients' bare ACKs on those | 143, 144 | 107, 112 |
| KB to all clients | 765, 768 | 415, 407 |
| **All segments** | **2,256, 2,311** | **2,066, 2,016** |

In a run of three nodes, 92% of the tile reads and 83% of the overlap reads had a base, and their deltas had 5.5 KB and 0.5 KB. Packets above 1,330 bytes fell from about 250 to 50.
Compression fell from 1.1% of the node's CPU time to 0.25%, and the deltas take 0.6%. The clients' CPU time did not change beyond the noise.

**The first version gained nothing for reads,** although its test passed. The client found a base by a hash of the request, which includes the session of its latest write. The test's client did not write.

## Cost

A node keeps 12 bytes for each cell of a base, 8 MiB at most, and a client the responses, 16 MiB at most. A first read is hashed and copied for nothing.
The second of two concurrent reads with one request has no base, nor has the retry of a read that timed out, so overload lowers the gain.

## What remains

With [peeking](delayed-acknowledgements.md#peeking), and without [merged phases](watch-cost.md#one-phase-on-a-busy-node):

| | Segments | The least at such ticks |
|---|---|---|
| Requests | 440 | 440: one for each tick and connection that has any |
| Results and reads | 500 | 415, likewise |
| Events | 545 | 440, likewise |
| The clients' bare ACKs | 255 | 170: one for each timer of 40 ms on a connection with watches |
| The node's bare ACKs | 70 | 0 |
| Keepalives and pings of the 32 connections to backups | 115 | 65: the deadline of a write needs a probe each second |
| **All** | **1,930** | **1,530** |

Half of the original count therefore needs longer ticks. Holding output, as simulated on the dump, buys little:

| Policy | Fewer socket writes | Mean delay |
|---|---|---|
| A connection's events are at least 6.5 ms apart, and heartbeats wait up to 24 ms | 68, of which the heartbeats give 57 | 0.6 ms for each event, and 2.8 at the p90 |
| The same with 12 ms | 124 | 3.8 ms |
| A read's response waits up to 12 ms for a write's result | 33 | 2.2 ms for each read |
