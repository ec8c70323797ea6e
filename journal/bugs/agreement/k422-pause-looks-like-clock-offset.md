# K422: a pause made the node's wall clock lag for one iteration

**Found by** a model that read the fix of [K264](k264-age-starts-again.md), and suspected that a pause could record a false `fastClock`.

**Symptom.** A write after a pause of 100 ms within an iteration of the event loop had a timestamp from before the pause. Twelve pauses of 2 s on real processes showed no effect on reads.

**Cause.** The loop read the monotonic clock for each datagram, and the wall clock once for each iteration. By the code, a neighbour's values then looked as if from a fast clock,
a measured clock lead was too low, and a value that had waited in the socket did not look late.

**Fix.** The loop reads the wall clock again when the monotonic one has advanced by 10 ms.

**Cost.** One more reading of the monotonic clock in each iteration.

**Test.** `TestWallClockAdvancesWithAPauseWithinAnIteration`.
