# K78: a distant backup caught up at the minimum rate

**Found by** an independent model-run test of network faults.

**Symptom.** A backup 300 ms away caught up at 3.5 kB/s, and so never under load. From 500 ms an excluded one was not added again.

**Cause.** The congestion window waited at most 250 ms for a pong, and every other timeout at most 500 ms. The estimator took no sample during a catch-up.

**Fix.** A probe's round trip of 200 ms to 1 s becomes the peer's *path delay*. Every timeout for that peer exceeds it, and the window does not count it as a queue.

**Cost.** A loss on such a link is repaired later.

**Tests.** `TestDistantBackupCatchesUp`.
