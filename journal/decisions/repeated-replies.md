# A repeated reply is no sample of the round trip

## Problem

At 2% loss, 99% of a busy junction's reads must be agreed. With eight writers the simulator missed that in 7 of 48 seeds, and on real processes one overlap
sometimes timed out again and again. An unrelated change moved the test's seed among the seven.

The trace showed a reply timeout of 240 ms on a network of 1 ms. On a wide strip nearly every reply waits for a commit, is marked as delayed, and is no sample.
After a lost reply the neighbour repeated its message, without that mark. So the only samples were those that included a timeout.

## Results

48 seeds of 3 s, with about 64,000 reads:

| Change | Seeds below 99% | Unsettled reads | Read p99, ms |
|---|---|---|---|
| None | 7 | 255 | 63 |
| **Only the first reply to a request is a sample (chosen)** | 0 | 13 | 55 |
| Also, the coordinator answers a second request that lacks the echo of its own | 0 | 13 | 54 |

The last gained nothing by itself, and was not kept.
