# One connection for writes, reads and watches

## Problem

The Go client had three connections to a node: writes, reads and watches. Each had its own segments, ACKs, goroutines and failure
detection, and the server had two upgrade protocols. A packet costs a dense one-core machine about 55 µs.
[dense-edge.md](dense-edge.md) had left them apart, because the backpressure on writes would stop reads.

## Design

| question | chosen | rejected, by reasoning |
|---|---|---|
| Backpressure on writes | The client keeps at most 2 MiB unanswered. An overloaded node buffers that much undecoded, and reads on. | Credit from the node. Idle connections keep theirs, so a simultaneous burst would be refused. |
| Order of results | Any order. A slow tile then delays no other, and the rule that abandons earlier writes before a refusal is not needed. | The order of a stream. |
| Large responses | Each has its own goroutine, and leaves in fragments of 64 KiB. `TCP_NOTSENT_LOWAT` keeps the kernel from queueing megabytes ahead of a small result. | A second connection for large reads. The client cannot know a response's size. |
| Released clients | Their `/multiplex` still works. `/write-stream` answers 404, and both releases then send gRPC. | Keeping the second protocol. |

## Result

Dense layout, seed 71, one run of 15 s each. The TCP counters include the segments of the machines' tunnel.

| | write-to-agreed p50 / p90 / p99, ms | TCP segments/s in and out, a generator | a server |
|---|---|---|---|
| three connections (e8af78c, eight minutes earlier, with 63 failovers) | 30 / 61 / 168 | 6,132 | 10,444 |
| one connection | 24 / 44 / 91 | 5,670 | 10,273 |
| and reads leave with a held batch of writes (3612230) | 24 / 47 / 87 | 5,269 | 9,901 |
| and one client in the generator instead of two; not kept, since it changes the load | 23 / 43 / 82 | 4,060 | 9,150 |

Packed layout on an idle 32-core VM, three alternating runs of 5 s (3 s for saturation):

| | p99, ms | µs for each write | saturation, 1,000 writes/s |
|---|---|---|---|
| 4caf5d8 | 23.2, 20.2, 15.9 | 261, 265, 268 | 397, 430, 425 |
| 1ddf59e | 21.1, 18.2, 20.2 | 252, 263, 264 | 415, 451, 447 |
| 1ddf59e, and the client never holds a write | 20.0, 18.6, 19.7 | 264, 265, 264 | |

## Wrong guesses

- *Smaller batches would now pay.* With eight batches in each round trip instead of three, two alternating dense runs of seed 72 gave a p99 of 71 and 63 ms against 57 and 62, as seen by six of the ten generators.
- *The server's pool of requests gains nothing.* Without it, `BenchmarkWriteStream` allocates 1,100 bytes for each write instead of 650. It stays.
- *Merging would remove most client packets.* It removed a seventh. The benchmark's watchers are another client than its writers, as dispatchers
  and gateways are, and a third of a node's segments continue large responses.
- *The server has much CPU to give.* It takes 22% of a dense node and 16% of a packed one: system calls 5%, encoding cells 4%, and 2% each for sorting them,
  compressing and decoding writes. At saturation it is off the critical path, which is the event loop.
