# KT9: the test of gossip by energy passes at its seed, and not at all others

**Found by** an independent model-run review of the tests. It is open.

**Symptom.** `TestDefaultPolicyHalvesTheEnergyIntegral` requires a ratio of 0.5. At 847c05bd, 22 of the seeds 1 to 24 have 0.46 or less, seed 12 has 0.51, and seed 17 has 0.60.

**Cause.** The ratio depends on the seed's traffic, and moves with any change of the random sequence. [The scheduler's record](../../decisions/gossip-scheduler.md) has the variants that were measured; each chosen one had one or two seeds above a half.

**Not changed.** The limit and the seed are as before. The manual promises the order, not this ratio.

**The slow failover** is alike. `TestSlowFailoverOnBusyCoresIsNotFollowedByAPacedRepair` allows 2.5 s. At ee58b97b the seeds 1 to 12 take 2.07 to 2.50 s, except seed 6 with 2.59.
[One attempt](../../decisions/read-timeouts.md) to shorten the synchronization gained nothing.

**Tests.** `energy_ratio` in `test/knownbugs` (seed 17) and `TestExpectedFailureOfASlowFailover` (seed 6) are expected to fail.
