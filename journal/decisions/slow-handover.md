# A planned handover behind slow commits

## Problem

Under the race detector on a busy host, `TestStreamKeepsItsOrderThroughNewDefinitionsAndMoves` sometimes got a write with an unknown outcome.
The detector reported no race. A handover waited 100 ms for its successor and for its pending records alike, and then resigned, which ends
those records with an unknown outcome. A move or a new definition thus failed writes in any cluster whose commits take over 100 ms.

## Evidence

Two builds each ran the test 50 times, at the same time.

| Build | Failed subtests | Resignations with pending records |
|---|---|---|
| Resign after 100 ms | 7 | 7 |
| Wait for the pending records, up to the commit timeout | 0 | not counted |

The simulator shows the same when every disk write takes 80 to 90 ms. Its checker accepts an unknown outcome, so no seed had reported it.

## Decision

An owner that can commit waits for its pending records, at most for the commit timeout. A longer timeout for the whole handover was rejected
without a run, because a failed successor would stop the tile for that long. An owner that is stopping or unhealthy still resigns after 100 ms,
since its tiles have deadlines of their own. Its pending writes need a retry with the same sequence.
