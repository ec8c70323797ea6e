# K284: one reading from the future blocked its key

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** After one `observedAtMs` a year ahead, all 80 correctly dated readings were refused, also after the value had expired.

**Cause.** The tile compared observation times only with each other.

**Fix.** The owner refuses a write whose time is over 10 minutes ahead of its own clock and of each backup's, as its latest probe reply has shown it. Until a backup has shown one, such a write gets `unavailable`. No clock takes part in the order of two readings.

**Failed.** The first fix ignored a stored time that was 60 s ahead of the owner's clock if the new one agreed with that clock. An independent model-run test showed that a delayed reading agrees with a slow clock, and then replaced a later one. A feed that was 35 s late stayed blocked.

**Rejected.** The owner's clock alone would refuse every dated write at an owner whose clock is behind. Ending the bound at the expiry would not help a field without `ttl_ms`.

**Cost.** A writer whose clock is over 10 minutes ahead has all its dated writes refused.

**Not covered.** A time up to 10 minutes ahead blocks its key until then. A tile without a backup has only one clock, and refuses nothing. A key that is already blocked needs one write without `observedAtMs`, as the refusal says.

**Tests.** `TestFutureObservationIsRefusedAndBlocksNothing`, `TestOneSlowClockNeitherRefusesNorReordersObservations`.
