# Reads and watches without HTTP/2

## Problem

On the one-core machines of the reference layout, every TCP segment costs 100 to 300 µs. A `ReadOverlap` took 7.8 segments.
net/http flushes a request's headers and its data separately, does the same with the response, and sends a window update for
every 4 KiB that the client reads. Each of those is acknowledged.

In the packed city (`perf record -g` over all nodes, commit 30f4c50, busy machine), net/http's frame writer took 11% of the nodes'
CPU, its connection loop 7% and the Go scheduler 19%. Each watch response went from the event loop to the watch's goroutine, to the
connection's loop, to a new goroutine for the flush, and back, and was one system call. There are 2,000 such streams.

## Options

| option | verdict |
|---|---|
| Cork the socket below TLS | Not built. It joins headers and data, but needs a delay or a guess at when a response is complete, and keeps every hand-off |
| A public `ReadStream` RPC over HTTP/2 | Not built. It removes the headers and the call's goroutine, but keeps the window updates and two hand-offs for each write |
| A bidirectional stream over HTTP/1.1 chunks | Not built. A node or proxy that does not support it waits for the body's end instead of declining |
| An HTTP/1.1 upgrade to plain frames | Chosen. Authentication, TLS and the port stay. Any ordinary response, such as an older node's, selects ordinary calls |

Frames replace HTTP/2's flow control with less. A watch whose consumer is 1 MiB behind is paused, which costs nothing until it
happens; credits would cost a segment for every window. A ping is sent only while a call waits on a silent connection. The price is
head-of-line blocking: a 3 MiB part of a snapshot delays the other watches of that client and node. Watches take turns by response,
and reads have a connection of their own.

## Heartbeats in one response

A watch checks all of its overlaps at once, but their neighbours answer one by one. client-api.md records that holding the
heartbeats saved no CPU on loopback. That experiment did not count segments, and it halves them.

**The first version broke a promise,** and the simulator failed on it at once (seeds 153, 686 and 1069). An agreed event must come
from a read that began after the previous event. A round could begin while the previous heartbeat was still held, and its event then
lacked a write that was acknowledged before that heartbeat left. A held heartbeat is now dropped, and replaced by a new check, if its
overlap has had any message since. Restarting the subscription's read at the release would have been as safe, but would void a round
that a write is waiting for.

## What each change gains

30 one-tile processes and the generator in a network namespace with MTU 1500, `sheaf bench --tiles 30 --overlaps 400 --duration 4s
--warmup 1s`. Segments are `OutSegs` of `/proc/net/snmp`, both directions; switches and CPU are the nodes', from `schedstat`. Each cell is
the range of three alternating runs. The machine was busy, so the counts are the reliable rows. The generator had commit 37a3a02 applied.

| load | measure | 30f4c50 | multiplexed (3977de1) | and held heartbeats (f587b57) |
|---|---|---|---|---|
| 300 overlap reads/s alone | segments per read | 7.8 | 4.2 |  |
|  | write calls of the node, per read | 1.9–2.0 | 1.0 |  |
|  | switches per read | 4.8–5.9 | 4.5–5.7 |  |
|  | CPU per read, ms | 0.91–1.03 | 0.63–0.69 |  |
| heartbeats alone, 1,600/s | segments/s | 604–632 | 569–710 | 296–298 |
|  | switches/s | 1590–1843 | 1504–1976 | 1676–1706 |
| the whole load | segments/s | 6548–6587 | 6139–6187 | 5758–5866 |
|  | switches/s | 26713–28423 | 24552–25238 | 25295–25897 |
|  | CPU, cores | 1.77–2.10 | 1.29–1.87 | 1.61–1.74 |

**Wrong guess:** that fewer segments would mean fewer context switches. The segments of one call arrive within microseconds on
loopback and shared a wake-up already; a real network separates them more, which was not measured. Under the whole load the peers'
datagrams, about 9,000 a second, outnumber the segments, and writes cause most of the segments that remain.
