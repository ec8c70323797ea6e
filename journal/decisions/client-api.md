# The client API: what a write and an event cost outside the node

## Problem

The target is 21 µs of server CPU for a single-write request, on all three nodes together. ConnectRPC gives gRPC and
JSON on one port, but used in the ordinary way it reads each message from HTTP/2 separately and flushes after each
response. Both are hand-offs between goroutines, and a flush is also a system call. The question was whether Connect
had to go, or only its per-message I/O.

## Method

`go test ./internal/server -run none -bench WriteStream -cpu 1,4` runs a client, the server and three real nodes in one
process, without a disk or a peer network, and reports the process's CPU time. Each row removes one mechanism and
keeps the others. Figures are the worst of three alternating runs, on a 32-core virtual machine that other work kept
at a load average of 20 to 85. They are inflated and noisy; only large differences mean anything.

## What each mechanism gains alone

Single-write requests, 32 to an HTTP/2 frame, in CPU µs per write:

| variant | 1 core | 4 cores |
|---|---|---|
| as shipped | 4.9 | 6.9 |
| a flush after each response | 15.2 | 41.9 |
| no read-ahead (which also submits requests one by one) | 9.1 | 24.3 |
| read-ahead, but one `Submit` for each request | 5.0 | 8.8 |

Connect stayed. A corked `ResponseWriter` and a read-ahead body below it remove the I/O; in a profile of real
processes its `Receive` and `Send` then take 1.6% of the CPU each. Batches need no timer: the receiver submits when its
buffer is used up, and the sender flushes when no further response is complete.

**Wrong guess:** batching `Submit` was expected to matter as much as the flush. It gains nothing measurable on one
core, because the event loop already takes its whole queue under one lock.

**Clients that send one frame for each request**, as generated stubs do, cost more. Without TLS, net/http reads a frame
with two system calls. A 4 KiB buffer on the connection took this case from 12.0 to 9.8 µs on one core, client
included; on four cores the difference (38.8 and 36.9) is within the noise. The rest is net/http's hand-off for each
frame, which only the client can avoid, by putting several requests in a frame.

**Cores.** The same work costs 1.4 to 4 times the CPU on four cores as on one. The likely cause is that each hand-off
then wakes a thread. A node that shares its machine with many others should run with a small `GOMAXPROCS`.

## Direct protobuf encoding

`go test ./internal/server/codec -run none -bench . -cpu 1`, 64 cells, worst of three consecutive runs:

| | generated code | direct |
|---|---|---|
| decode writes | 58 µs, 393 allocations, before names are resolved | 32 µs, 65 allocations, resolved and validated |
| encode cells | 45 µs, from structs that already exist | 16 µs, 2 allocations, sorting and restriction maps included |

Speed was not the only reason. The direct decoder counts the writes before it allocates any, while the generated one
builds two million structs from 4 MiB of empty writes before a limit can be checked. JSON goes through the generated
types and then the same direct code, so validation exists once. That adds one conversion to each JSON call: a
25-cell `ReadOverlap` took 432 µs as JSON and 237 µs as gRPC, client included (one run). vtprotobuf was not tried,
because it still builds the structs. A fuzz test compares the decoder with the generated one.

## Holding heartbeats: tried and removed

The overlaps of one watch check together, but their neighbours answer one by one. Commit 817dc17 let a heartbeat wait
up to 10 ms for others to share its response. Three alternating runs each of `sheaf bench --watch both`:

| cluster | measure | at once | held |
|---|---|---|---|
| 500 tiles on 16 nodes, 83,000 events/s | one node's responses for 36,000 events | 3,167 to 3,198 | 2,337 to 2,367 |
| | cores | 4.18 to 4.89 | 3.43 to 4.73 |
| 100 one-tile nodes, 16,000 events/s | cores | 1.55 to 1.77 | 1.58 to 1.81 |

**Wrong guess:** one response for each neighbour. The answers arrive in a burst and queue while the first response is
being flushed, so a response already carried 11 events. A timer and a status for each overlap bought no measurable CPU.

## A stale agreed event

An agreed event must leave within the watch's timeout of the start of its read. The first version checked this after
the protobuf encoding, but the conversion to JSON comes later and is several times slower. Now the finished response is
held in the corked writer, the clock is read again, and the response is encoded anew if an event has expired.

## End to end

`sheaf bench --shape corridor --tiles 3 --nodes 3 --saturate --batch 1|64 --keys-per-strip 20000 --duration 4s`, with
reads, races and other kinds of strip set to 0; TLS, fsync, a watcher and checked answers; load average 44 to 56:

| writes per request | writes/s | server CPU per write |
|---|---|---|
| 1 | 111,000 to 127,000 | 28 to 31 µs |
| 64 | 287,000 to 314,000 | 12 to 13 µs |

On this busy machine that misses 21 µs and 500,000 writes/s. In the profiles, the API's goroutines and net/http's take
23% and 19% of the nodes' CPU, and the event loops 51% and 58%.

One run of the city load (2,000 watches, 175,000 events/s, 60,000 writes/s and the reads, on 16 nodes) got only 8 cores
at a load average of 61 and fell seconds behind, with right answers. Its latencies say nothing. In its profile the API
and net/http took 29% of the nodes' CPU; the watch goroutines took 4.5%, and a response carried 6.5 events.

## Defaults that had to change

- Connect drops unknown JSON properties, so `"precondtion"` would have made a write unconditional.
- Connect compresses every response when the client offers gzip, which Go clients do by default. In a wave over 2,000
  test nodes that had this default, compression was 37% of the CPU.
- Connect reports an oversized request as `resource_exhausted`, which clients retry. It is `invalid_argument` here.
- Connect rejects some requests without calling a handler. `Sheaf-Outcome: refused` is therefore set before the call,
  and removed just before the request is submitted, so that no failure path can forget it.
