# K22: a long timeout kept a silent watch agreed

**Found by** independent model-run tests of the clients and of agreement.

**Symptom.** With `timeoutMs` 5000 an overlap stayed `AGREED` through 5.25 s of silence.

**Cause.** The node's heartbeat waited for its round, up to the timeout, as long as the neighbour sent any datagram. The clients therefore added the timeout to their limit.

**Fix.** A watch's round ends after 0.8 heartbeat intervals (at least 100 ms) or two round trips, and within two intervals of an agreed event.
The clients allow two intervals, or one and 100 ms if that is longer.

**Cost.** A round that is slow for another reason than the round trip needs a longer heartbeat interval, not only a longer timeout.
An unsettled overlap's heartbeats may be several round trips apart: each event voids the round in flight, so more of them would prevent agreement.

**Tests.** `TestLongTimeoutDoesNotDelayHeartbeats`, `TestLongTimeoutDoesNotDelayTheReportOfSilence`, and "an overlap without heartbeats expires" in TypeScript.

Two tests of `multiplexer_test.go` had relied on a `timeoutMs` of 20 s to keep a busy host from causing an unsettled event. They now set `heartbeatIntervalMs` to that.
An independent model-run review found them weaker than with the default interval. With the default, six copies on one core got such an event in 17 of 18 runs, as they should. Both tests therefore run with each interval. With the default, they allow that event, and open a watch again that has missed its heartbeats.
