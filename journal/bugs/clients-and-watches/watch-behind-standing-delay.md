# K21: a Go watch behind a standing delay delivered old events as agreed

**Found by** an independent model-run check of this journal's stated limits.

**Symptom.** Behind a delay of 1.5 s, or after a reset during one, every event was `AGREED`.

**Cause.** The client counted an event's age from the fastest response since the last connection failure, which forgave any constant delay.

**Fix.** The age counts from the time before the request left, as in TypeScript. That also covers a suspend before the first response, whose
separate check is gone. A stream that is stale only because it was slow to connect is replaced at once.

**A regression of that fix**, found by an independent model-run test behind nginx at a round trip of 140 ms: 7 of 8 watches were never agreed, and
reconnected without pause. The age included the connection's set-up, which over HTTP/1.1 each replacement repeats. It now counts from the moment at which the
request has its connection. Only one stream in a row is replaced at once; the next waits for 2 s. That also ends a second regression: behind a
standing delay, a forwarded watch requested and discarded its snapshots in a loop, for up to 38 s after a burst of writes.

**Cost.** A client whose round trip exceeds both the heartbeat interval and the timeout sees no agreed event until it raises one of them.

**Test.** The standing queue of `TestWatchClockUnderSlewAndDelay`, `TestConnectionSetupDoesNotAgeEvents` and `TestSlowStreamsAreNotReplacedWithoutPause`.
