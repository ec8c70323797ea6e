# Forwarding: one hop, batches of writes, and expiries on the forwarder's clock

## Problem

Tiles now move, and curl or a generated gRPC client cannot follow them. Any node must take any call. That must not apply a write twice,
reorder a stream, loop, or deliver an agreed watch event later than its timeout allows. The options below were rejected by reasoning;
only the chosen ones were built.

## Who retries

Only the node that the client called. It sends every request with forwarding turned off, and a node that is not the owner refuses with the
owner that it knows. A chain of forwarders would need a hop count, and each link would have to know whether an earlier attempt had arrived.

A request waits 1 s for an owner, counted from the first request that found none. Counting it for each request would make every write to a
tile without a quorum take 1 s, against the promise of a refusal within 100 ms.

A write without a sequence is repeated only after a refusal, or if the transport never had a connection for it. The forwarder could attach a
producer of its own and repeat everything, but producers are never forgotten, so each stream would leave state behind.

## Write streams

| option | why not |
|---|---|
| an upstream `WriteStream` for each client stream | The upstream node may refuse one request during its election and accept the next. Repeating the first would reorder them. |
| a unary call for each request | One round trip for each write, or no order. |
| **one batch in flight for each stream and tile** | Chosen. The owner submits a batch in one step of its event loop, so it owns the tile for all of it or for none. |

The price is up to two commit latencies for a forwarded write under load, and 1,024 requests for each round trip and tile. A unary write is a
batch of one. When the called node gains the tile, the queue is handed back to the event loop in one step, so a stream that never pauses
returns to the direct path too. That path gained a copy of the request, if the stream may forward, and two atomic loads.

## Watches

An agreed event must leave the called node within `timeoutMs` of its read. The forwarder cannot compare the owner's expiry with its own clock.

| option | why not |
|---|---|
| `elapsed_ms` against a baseline, as the Go client does | A slow clock needs reconnections, and a fast one hides a growing queue. |
| a shorter timeout upstream | It bounds nothing if the event then waits in transit. |
| one clock sampler for each pair of nodes | Less traffic, but it needs a process identity, and a separate path for reporting downgraded events. |
| **readings of the forwarder's clock on the watch's own stream** | Chosen. The owner converts each expiry, with 10% for slew, and the forwarder only compares. |

It costs one small frame for each timeout, ten a second by default, on each forwarded watch. The same stream tells the owner which events were
downgraded, so that it repeats them; otherwise a watch with a heartbeat of a minute would stay unsettled for that long.

## Surveys

The tree used to add up agreed overlaps and a hash of their versions. With moving tiles, one tile can be reported twice and another not at
all, and the counts still match. Each tile's sums now travel separately, and the root keeps those of the highest epoch. A report therefore
grows with the number of tiles. `settled` still needs an answer from every node, as released.

## What failed

The substitute for a write that was answered early went into the pool of requests without its completion function, and the next request that
reused it was never submitted. Each test passed alone; two hung whenever the whole package ran.

## One timeout for a forwarded write

Each attempt had 2 s, and the wait for another owner came on top. On 24 machines, writes forwarded across a partition failed after 2.35 s, against P5's 2 s. All attempts now share
1.9 s; against a frozen owner on loopback, one run took 1.906 s. A later [run on 20 machines](../measurements/verification.md) kept the limit.

## An owner whose peer port alone is cut

Elections are announced in datagrams, so such a node took itself for the owner for as long as the cut lasted. It forwarded the calls for every other tile, and
refused those for its own: 0 of 669 writes succeeded between 5 and 20 s after the cut. After a call fails as unavailable, or a watch loses its neighbour, it now calls
`LocateTile` at the other replicas' client ports with the caller's token, at most every 250 ms for a tile, and all 561 succeeded. The answer only directs requests.
The first version looked for `OWNER_UNCONFIRMED` events alone, and its watches never moved: a cut-off owner reports `NEIGHBOUR_UNREACHABLE` first.

## The memory of forwarded watches

A relay counted a response only after it had received and decoded it, at its encoded size, and never waited. 200 JSON watchers of 40,000 cells that did not read
took the forwarding node to 3,347 MB. A response beyond 16 KiB now waits for the share of the largest one, at 24 times its encoded size, and the next is not received
until it has left. The peak is 526 to 541 MB in three runs; a factor of 12 gave 440 to 818.

[memory-limit.md](memory-limit.md) has the later changes, which replaced that factor.

## A frozen owner

A write without a sequence cannot be repeated, so it waited 500 ms for a former owner, which after a handover does answer. Such a write now sends that owner a `LocateTile`
after a third of the failure timeout, and waits only if that was answered. Simply shortening the wait would have failed writes during handovers on a busy machine.

`go test ./test -run '^$' -bench FrozenOwner -benchtime 3x` on a shared host, as the median and the worst in ms: Go 187 (188), forwarded gRPC 188 (193), forwarded JSON 192 (192),
the command line 208 (229), TypeScript 230 (375). JSON took 700 ms at c8d0076. TypeScript's worst case was a round of 250 ms in which it waited after an immediate answer; nine runs without that gave 224 (240).

## Socket writes

Forwarded calls were the largest gap between the [interfaces](../measurements/performance-operations.md#interfaces) that lay in this project's code. net/http flushes each header, message and trailer by itself.
Below TLS, HTTP/2 connections now append to a buffer, which a goroutine writes after one `Gosched`. Forwarding over the multiplexed protocol would save more, but needs a connection for each token, and was not built.

Stock gRPC on loopback with one processor for each node, two alternating runs on a shared host. The counts are reliable, and the CPU times only roughly.

| socket writes for each call or event | owner, before | after | forwarding node, before | after | its CPU in µs, before | after |
|---|---|---|---|---|---|---|
| one read at a time, direct | 3.0 | 1.0 | | | | |
| one read at a time, forwarded | 2.0 | 1.0 | 5.3 | 2.3 | 1,047, 963 | 622, 725 |
| 32 reads at a time, forwarded | 1.8 | 0.18 | 4.9 | 0.40 | 340, 316 | 240, 213 |
| 100 forwarded watches of one overlap | 1.0 | 0.02 | 1.55 | 0.33 | 94, 99 | 93, 86 |

## After a power loss

Every client goes to the first node that answers. The Go client left that gateway only if the owner's *first* answer listed the tile, but a restarted node answers before it is elected, so the client
stayed for good. A TypeScript watch never left. Both now move once the owner answers.

The watches that stayed unsettled for 26 s in [a run on 20 machines](../measurements/verification.md) were those of the checker, a stock client, which does not move. To reproduce that, 200 tiles ran on
50 one-core machines under `sheaf verify --tiles 96 --write-rate 300 --read-rate 250 --duration 32s`. All nodes were killed after 10 s, and one restarted 3 s before the others. Two alternating runs:

| | the first machine's busy share, in steps of 4 s | watch events agreed |
|---|---|---|
| e8af78c | 67, 50, 44, 36%; and 100% throughout | 97.3%; 72.1% |
| 77848bd | 44, 33, 32, 33%; and 59, 58, 58, 57% | 99.7%; 99.6% |

The commits differ in the core too, and enough stock watches can still fill one node. These runs checked no promise: the script removed the cluster before the checker's final reads, which then
reported violations against the next run's empty cluster.
