# One path and one deadline for a write

## Problem

P5 says that a write in flight fails within 2 s. The server's 1.9 s began when a write was first forwarded, so an owner that was
deposed after 0.7 s, and could not reach its successor's client port, failed the write after 2.66 s. The same held for a write that waited in the relay's
queue behind another batch, or returned from the relay to the node. Nothing bounded the wait for the event loop.

`Write`, `ForwardWrites` and the two kinds of stream each had their own code to submit a write and wait for it, so each needed its own limit.

## Options

| Option | Verdict |
|---|---|
| Subtract the local attempt's time from the forwarding timeout | Fixes the reported case alone. |
| Pass the deadline into the node | Bounds the node's part, but not the event loop's queue, and changes when an owner aborts. |
| A context or timer for each write | Several allocations for each write of a stream, which has none for this today. Not measured. |
| One pipeline for every entry, with one timer (chosen) | The unary methods become pipelines of one batch. A busy stream's timer fires about once in 1.9 s. |

The timer answers a late write with an unknown outcome by putting a substitute in its position. Streams already did that for a write that
delays a refusal, and the two rules now share the timer. It fires 25 ms after the deadline, so that the relay's answer comes first:
only the relay knows whether an attempt may have arrived, and can report a refusal.

## Costs

- A node that is paused for 2 s now fails the writes that it had accepted, with an unknown outcome, where some used to commit late.
- A stream that forwards more than its link carries in 1.9 s now gets failures, where each batch used to get its own 1.9 s. Allowing for the bytes ahead in the queue
  was rejected: the queue is fullest when the owner is unreachable, which is when the limit matters. A request still gets 1 s for each MiB of its own.
- A batch is forwarded until the earliest deadline in it, so a write may fail sooner than its own.

A stream's write has as many allocations as before (9 or 10, and 3 in a request of 64). A unary call has about 5 more, of 273 with its client. Alternating runs of
`BenchmarkWriteStream` and `BenchmarkUnary` on a busy machine showed no difference in CPU time beyond their spread.
