# K284: one reading from the future blocked its key

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** After one `observedAtMs` a year ahead, all 80 correctly dated readings were refused, also after the value had expired.

**Cause.** The tile compared observation times only with each other.

**Fix.** The owner refuses a write whose time is over 10 minutes ahead of its own clock and of each backup's, as its latest probe reply has shown it. Until a backup has shown one, such a write gets `unavailable`. No clock takes part in the order of two readings.

**Failed.** The first fix ignored a stored time that was 60 s ahead of the owner's clock if the new one agreed with that clock. An independent model-run test showed that a delayed reading agrees with a slow clock, and then replaced a later one. A feed that was 35 s late stayed blocked.

**Rejected.** The owner's clock alone would refuse every dated write at an owner whose clock is behind. Ending the bound at the expiry would not help a field without `ttl_ms`.

**Cost.** A writer whose clock is over 10 minutes ahead has all its dated writes refused.

**What is left, and why no rule ends it.** A time up to 10 minutes ahead blocks its key until then. A key that is already blocked needs one write without `observedAtMs`, as the refusal says.
The replicas get the same bytes at the same clock readings in these two histories:

1. The sensor's clock is 5 minutes ahead for one reading, and right for the next.
2. The sensor's clock is right, those of the replicas are 5 minutes behind, and the second request is an old reading that was delayed.

In the second history the contract requires that the second write is refused, also after the first has expired. Only a refusal of the first write avoids the block, and that refuses every reading of a sensor whose clock stays ahead.
A lower limit therefore only trades a block that ends by itself for a refusal that does not. Every tile that accepts a write has a backup, so the limit always applies.

Both ways out were then built, and run on real processes. Each ended the block, and neither was kept:

| Rule | A sensor that is 5 s ahead sends a reading, and then a delayed one from 6 s earlier |
|---|---|
| Unchanged | The first is stored, and the delayed one refused. |
| Refuse a time that is over 1 s ahead of all replicas | The first is refused, and the delayed one stored. |
| Ignore a stored time that far ahead, if the new one is not | The delayed one replaces the first, which was acknowledged. |

**Tests.** `TestFutureObservationIsRefusedAndBlocksNothing`, `TestOneSlowClockNeitherRefusesNorReordersObservations`.
