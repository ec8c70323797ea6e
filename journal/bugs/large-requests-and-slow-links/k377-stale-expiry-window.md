# K377: a burst of expiries failed small writes on a link that had slowed

**Found by** an independent model-run test of the [fix of K265](k265-expiry-late-on-slow-commits.md), which caused it.

**Symptom.** 60,000 values expired on a fast link, which then fell to 8 Mbit/s. When 60,000 more expired, one or two small writes ended with an unknown outcome, in 7 of 9 runs.

**Cause.** The window of the first burst, up to 4 MiB, held for the whole owner epoch. The second burst filled it before any commit measured the link.

**Fix.** A window that no commit has confirmed for 1 s returns to 16 KiB.

**Cost.** Each burst takes the round trips of the first to open its window. In a later independent test on a busy host, repeated bursts of 25,000 at a round trip of 100 ms were 0.86 to 1.6 s late, against 0.61 to 0.99 s before. That belongs to the open part of K265.

**Test.** `TestWindowOfAnEarlierBurstDoesNotFillASlowedLink`.
