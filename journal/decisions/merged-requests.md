# The Go client merges the requests that wait

## Problem

A key stays on one producer, and a producer has at most 128 requests in flight. One key is therefore limited to 128 writes for each commit latency, and the tile's queue blocks behind it.
The busiest key of the national load has 4,900 writes/s, so the limit is reached at 26 ms, which is the latency with a site down. Its overlap has 6% of all writes, and so sets the p99.

## Options

| Option | Verdict |
|---|---|
| A larger window | Not built. The node keeps a receipt for each sequence of the window, so it needs a new stored format, and any window has a rate that exceeds it. |
| Let other keys pass the blocked one | Not built. The busiest key's own backlog would still grow without limit. |
| Drop a queued write that a later one supersedes | Not built. It has no version to report, and a reading or a change feed would miss it. |
| Merge the writes of one key, wherever they are in the queue | Rejected on paper. The merged request has no single position in call order, on which retries rely. |
| Merge consecutive calls | Chosen. To the node and to the retry logic it is one request that the caller could have made. |

Merging alone would still let the window fill, and the whole tile would then wait for the first commit. From 48 requests in flight the client therefore sends at most once a millisecond, and half as often for each further 16.
A timer ends the wait. A minimum count instead would hold the tail of a burst for a whole commit.

## Result

Six pinned nodes in three sites with a round trip of 27 ms, and 19,000 writes/s on one overlap. One run each, on a shared host.

| | Write-to-agreed p50 | p99 | Refused |
|---|---|---|---|
| Before | 3.8 s | | 4,889 |
| After | 41 ms | 73 ms | 0 |

On a fake clock, with the same rate and commit latencies of 30 and 150 ms, no write takes more than 1.5 commit latencies (`TestBusiestKeyDoesNotBlockItsTile`).

## What the first version got wrong

An invalid member makes the node refuse the whole request, and the members then leave alone. But if an earlier attempt had been lost, the refusal proved nothing, and the valid members ended with an unknown outcome.
An existing test of ordering found that. The client now commits a fence and repeats the request, which the node answers as committed or aborted before it looks at the content.
A withdrawal under the same sequence would have let the request's successors commit ahead of its members. Through a proxy a refusal may never be conclusive, so nothing is merged there.

That fix was wrong too, and its test passed because the fake node shared the assumption. A real node refuses a wrong type before it looks up the sequence. An independent model-run test, with 2% invalid writes
and a frozen owner, saw 64 to 1,325 valid writes end with an unknown outcome. Behind the fence the client now sends the sequence without writes, which cannot commit and is answered as aborted or as existing.
A full window also had no sequence left for the fence, so merged requests leave the last one free.

## Refusals limit a key's rate (K232)

A request names the unfinished ones of its keys, so the node also refuses every request behind a refused one. The client sends those again once all attempts have ended.
A key therefore passes about one refused write in each commit latency. The members of a refused merge leave alone, at 128 for each.
These are the slowest valid writes on a fake clock, with a commit latency of 30 ms and 4,000 writes/s for 3 s:

| Keys | Refused writes | No outage | An outage of 1 s |
|---|---|---|---|
| 1,000 | 0.2%; 2% | 0.2 s; 0.2 s | 1.7 s; 1.8 s |
| 25 | 0.2%; 2% | 0.2 s; 0.3 s | 1.9 s; 2.0 s |
| 1 | 0.2%; 2% | 0.7 s; 5.0 s | 2.4 s; 6.0 s |

At a commit latency of 5 ms and 2,000 writes/s, refusals added at most 110 ms to an outage of 500 ms.
Isolating only the member that the refusal names would take a round for each such member, which is worse from 1% on. A real fix lets the node commit a merge without its refused members,
and pass a refused predecessor. That changes the stored results and the meaning of `afterSequences`, and was not built.
The client could predict a wrong type from its topology, and send that request as it sends one with a precondition, which no other names. That was not built either:
it adds a lookup to every write, and misses the refusal that a right program meets, an outdated `observedAtMs`.

## Costs

- A member whose context has ended is still repeated with the others, if their attempt must keep its sequence.
- Requests with preconditions, claims, and all calls under `DisableRetries` keep the old limit.
