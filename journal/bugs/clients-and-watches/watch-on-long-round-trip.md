# K82, KT1: a fixed silence timeout overrode a watch's settings

**Found by** an independent model-run test of networks.

**Symptom.** At a round trip of 450 ms a watch never agreed, whatever its `timeoutMs`.
`TestLargeSnapshotIsSplitAndFollowedByAgreement` also got an extra unsettled event on a busy host.

**Cause.** A round ended 400 ms after the neighbour's last datagram, or after 100 ms on a quiet link. A slow link did that, and so does a neighbour that is
briefly not scheduled, although that test asks for a long timeout and heartbeat interval. The node was wrong, so the test is unchanged.

**Fix.** The fixed timeout is gone; [the heartbeat interval](watch-timeout-delayed-heartbeats.md) bounds a round instead. A slow link uses rounds
without first trying a renewal, and a round that outlasted a heartbeat is followed by the next at once.

**Cost.** A watch that raises both its timeout and its heartbeat interval learns of a silent neighbour that much later.

**Tests.** `TestLongTimeoutLetsAWatchAgreeOverALongRoundTrip`, `TestDelayWithinTimeoutAndHeartbeatIntervalUnsettlesNoWatch`.
