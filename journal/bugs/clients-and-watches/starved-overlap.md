# K19: a busy overlap kept the others of its watch agreed with old values

**Found by** independent model-run tests of the clients and of recorded histories.

**Symptom.** On a link of 20 to 30 Mbit/s, a quiet overlap stayed
`AGREED` for over 20 s after its neighbour had acknowledged another value.

**Cause.** A watch's overlaps share one sink. Whenever it drained, the busy overlap's round ended first and filled it, and the node dropped
the other outcomes. Both clients timed the stream, which was never silent.

**Fix.**
- Each client keeps an expiry for each agreed overlap, which outlasts the stream. It is checked by a timer and after each event, which covers
  a handler that pauses within a response and a replaced stream whose snapshot is paced.
- When the sink drains, each blocked overlap may add one event even if it is full again: a small one, or any for the overlap that has waited longest.
- An agreed overlap whose heartbeat is blocked gets one unsettled event without cells. The subscription keeps its last view, so no change is lost.

**Cost.** Slow links show more unsettled events. A sink may exceed its limit by one more large event, and eight cells for each overlap.

**Tests.** `TestBusyOverlapDoesNotStarveTheOthersOfASlowWatch`, `TestFullSinkUnsettlesEachOverlapOnceAndLosesNoChange`,
`TestOverlapWithoutHeartbeatsExpiresOnABusyStream`, `TestOverlapExpiresDuringAPauseWithinAResponse`, and "an overlap without heartbeats expires" in TypeScript.
