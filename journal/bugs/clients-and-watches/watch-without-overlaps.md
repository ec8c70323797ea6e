# K68: a TypeScript watch of a tile without overlaps failed

**Found by** an independent model-run test of the clients.

**Symptom.** The watch failed after 10 s in a healthy cluster.

**Cause.** Heartbeats are events of overlaps, so the node sent only headers, and the client took that for silence.

**Fix.** Such a watch gets a response without events in each heartbeat interval, which is also the cost. A multiplexed watch still gets none; the Go client reconnects.

**Tests.** `TestWatchOfTileWithoutOverlapsGetsRepeatedHeartbeats` and `TestResponseWithoutEventsIsAMessageWithAWriteDeadline`.
