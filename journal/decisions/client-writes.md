# The Go client's write path

All figures are from a 32-core AMD EPYC virtual machine that other work kept at a load average of 33 to 105,
so CPU times are inflated and rates are lower bounds. Each is the worst of three runs unless stated.

## Framing

**Problem.** One process must send over 110,000 single-write requests/s to one node. The generated
`WriteStream` hands each message through a pipe to the HTTP/2 goroutine, which flushes it.

The comparison used a stub server in a second process that answers each frame at once, so it measures the
client alone. The stub was a temporary test and is not in the repository.

| client | nodes | requests/s | client CPU per request |
|---|---|---|---|
| generated stream, gRPC | 1 | 27,900 | 59 µs (28 at best) |
| frames appended to one buffer that is the request body | 1 | 280,000 | 6.8 µs |
| the same | 24 | 706,000 | 7.5 µs |
| the same | 2,000 | 137,000 | 31 µs, with 286 MB resident |

These rows include two later changes, batching by the round trip and decoding without reflection
(client-decoding.md). The buffer alone, in one run each at a load of about 100, gave 183,000/s at 5.2 µs against
39,000/s at 18 µs for the generated stream. At 2,000 nodes few requests share a system call.

Against a real node with fsync, `go test ./test -run none -bench PipelinedWrites -benchtime 1000000x -count 3`
gave 185,000 requests/s.

**Wrong guess.** I expected net/http's frame buffer, up to 512 KiB for each stream, to cost 1 GB at 2,000 nodes.
The live heap was 85 MB with the server's default frame size and 86 MB with 64 KiB frames.

## Assigning producers

A node remembers every producer permanently, with 128 results each. A key must stay on one producer to keep its order.

| option | result |
|---|---|
| hash each key to one of N fixed producers | not built. N must suit the busiest tile, so 2,000 quiet tiles pay for it too, and a request with several keys belongs to several producers |
| one request in flight for each key | not built. It limits a hot key to one write per commit latency |
| pin a key only while it is in flight; fill one producer before creating the next | chosen. Sequential writes use one producer (`TestSequentialWritesUseOneProducer`). The map took about 11% of a saturated client's CPU |

Unpinned keys fill a window only to 80 of 128. A full window would block a hot key that is pinned there, and the
tile's queue behind it. The value 80 was not tuned.

The limit of 128 applies to the span of sequences, not to the number in flight. Otherwise 128 later commits could
push the result of an unfinished request out of the node's table.

## Retrying

If sequence 5 is refused and 6 commits, a retry of 5 is `aborted`. Sending it under a new sequence would be wrong
if 6 wrote the same key. So a tile stops sending after a failure, waits for every attempt, and then either repeats
all sequences (while an outcome is unknown) or takes new ones (once all certainly failed). A request that a later
one has overtaken on a key fails as refused. `TestPipelinedWritesApplyOnceAndInOrderUnderFaults` compares each key's
history with the acknowledged calls.

The command line first sent no producer, because each run adds one permanently. [Failover](client-failover.md) changed that, and ended overtaking.

## Watches

The first version replaced a stream as soon as it missed two heartbeats, since later events on it are of unknown
age. With two overlaps of 400,000 cells, each snapshot took about 700 ms to encode and decode: the client reconnected
six times in 10 s and never held both. It now reports the silence at once, and lets the next response decide. A
snapshot keeps the stream and is delivered as unsettled; anything else replaces the stream. Both snapshots then
arrived within 1.8 s (one run each). The client later stopped replacing the stream; see [first use](first-use.md#watches).
