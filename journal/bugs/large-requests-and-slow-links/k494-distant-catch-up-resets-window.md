# K494: a distant backup's catch-up restarted the congestion window in every turn

**Found by** a rerun of the regression script of [K78](k78-distant-catch-up.md), which failed in about a third of its runs.

**Symptom.** After an outage of 5 s of a backup at a round trip of 300 ms, redundancy had not returned after 70 s. The other two copies were intact, and commits went on.

**Cause.** Once writes have pushed a lag beyond its limit, one budgeted append and the excess take turns, and only the budgeted bytes lower the limit.
The excess leaves in one append for each round trip, sized from the smoothed round trip. That takes no sample during a catch-up, and in the traced run it had stayed at 236 ms.
A turn then took eight round trips, or 2.4 s. The congestion window starts again after 1 s without a flight, so every budgeted append had 1 kB, and a limit of 70 kB needed about three minutes.

Lowering the rate of the excess from twice its growth to 1.5 times ([the reason](catch-up-excess-fills-slow-link.md)) exposed this at 300 ms. With the earlier factor, the simulator shows it at 450 and 600 ms.

**Fix.** An append of the excess postpones the window's idle timeout, so the window grows from turn to turn. The append is sized from the path delay if that exceeds the smoothed round trip.

The table gives the time to redundancy in the test's scenario, polled every 2 s for 80 s.

| Round trip | Before | Before, with the factor 2 | Path delay alone | Idle timeout alone | Both |
|---|---|---|---|---|---|
| 300 ms | over 80 s | 12 s | 12 s | 18 s | 12 s |
| 450 ms | over 80 s | over 80 s | over 80 s | 26 s | 18 s |
| 600 ms | over 80 s | over 80 s | over 80 s | over 80 s | 24 s |

**Cost.** While an excess leaves, the window keeps a size that no recent flight has confirmed. The next delayed flight halves it.
Of 24 simulated combinations of round trip, write rate and history, 10 had not ended after 80 s, and all now end within 28 s. One, at 600 ms, went from 12 to 24 s.

**Test.** `TestDistantCatchUpEndsAfterReachingTheLagLimit`.
