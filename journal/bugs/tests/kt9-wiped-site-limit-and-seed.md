# KT9: the test of a wiped site has a raised limit, and passes only at its seed

**Found by** an independent model-run review of the tests. It is open, as a part of K236.

**Symptom.** `TestWipedSiteIsCopiedAtTheRateOfItsWrites` allows 32 s instead of its first 25, and 1.5 times the healthy bytes. It runs seed 1.

| Seed | Mean bytes of the copy, over healthy | Worst second after the first | Last handover, s |
|---|---|---|---|
| 1 | about 1.36 | 1.46 | 31 |
| 2 | about 1.42 | 1.53 | 33 or later |
| 3 | about 1.46 | 1.54 | 29 |
| 4 | about 1.29 | 1.42 | 28 |

**Cause.** The copy takes 22 s, and the handovers 6 to 11 s. The bytes differ by seed mostly through the healthy rate, which the test takes from one second.
A faster copy exceeds the limit on bytes, and a slower one the limit on time; [the measurements](../../decisions/site-return.md#a-shorter-return) have both.

**Not changed.** Only fewer bytes would meet both, as by copying a log's live records alone. A replica must hold the owner's bytes at the same offsets, so that needs a rewrite of each log first, which also goes to the other backup.
