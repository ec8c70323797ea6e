# A memory limit for the node

## Problem

The four limits on client bytes added up to 640 MiB on any machine, and the collector knew of no limit. In a cgroup of 300 MB, 200 unread forwarded
watches of 40,000 cells killed both the owner and the forwarding node, and 64 clients with JSON requests of 10,000 writes killed the owner.

## Decision

The limit is `GOMEMLIMIT`, by default three quarters of the cgroup's. The four limits shrink in proportion, to a third of it. One shared pool was rejected, because
stalled readers could then refuse writes. So were lower defaults on every machine, which would refuse large reads that work today; only watch events, which wait, fell to 64 MiB.

Most of the memory was outside every limit. Heap profiles found it:

| cause | size | fix |
|---|---|---|
| Connect adds the result of each `Marshal` to its pool, and takes none out | 73 MB | `MarshalAppend`, into which the transcoder writes directly |
| net/http keeps a buffer of the peer's frame size for each open request body | 64 MB | frames of 16 KiB |
| One shared snapshot is delivered to many watches at once, and each encodes it | 157 MB | a large encoding waits for its share |
| `Receive` takes a pooled buffer, which may have megabytes, before it waits | 500 MB with 200 watchers that do read | wait for the next prefix outside Connect |
| The forwarding node decoded every cell | 24 times a response | cells are passed on encoded |

## Result

Each node ran in its own cgroup of 300 MB without swap, on an 8-core VM, three alternating runs. The figure is the peak of the largest cgroup, page cache included.

| | e8af78c | 6fef7fd |
|---|---|---|
| unread watches | two nodes killed, in each run | 136, 132, 124 MB |
| largest batches | the owner killed, in each run | 270, 268, 260 MB |

No tile failed over. Without any limit, the peak resident memory is 243 and 268 MB, in one run each. About 80 MB of the latter is the history that serves `atVersion`.

## What failed

- A faster JSON decoder first ran outside the mutex that had limited the generated one. 64 goroutines then had 10 ms each before the event loop's next turn, and the owner failed over.
  That mutex had protected the loop by accident. All large conversions now take one of a few slots.
- With the slots alone, the node decoded faster than it committed, refused the excess after decoding it, and acknowledged half as much. A large unary request now waits up to 50 ms for the pending writes.

## What remains

A tile [refuses writes](../bugs/memory/k52-state-above-memory-limit.md) while a replica is at the limit, but nothing bounds what a node learns from its neighbours.
