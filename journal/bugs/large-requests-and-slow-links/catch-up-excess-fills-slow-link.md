# A catch-up's excess over its lag limit filled a slow link

**Found by** `TestDefaultPolicyRepairsOverlapsAcrossTheCut`, on capped links with seed 6. 0971154d has the same code; the fix of K203 changed the history that led there.

**Symptom.** In the third second after the heal, the p99 acknowledgement was 1.65 times the steady one, against a target of 1.5.

**Cause.** A paced catch-up waited in the link's gossip queue, so writes pushed its lag 15 kB beyond the limit. Such an excess goes in the commit class, and should leave at twice the rate at which it has grown.
But each round trip carried at least 2 kB. That was 130 to 190 kB/s on a link of 260 kB/s, for a log that grew by 16 kB/s, and the commits of the machine queued for up to 20 ms.

**Fix.** Appends of that least size are spaced to keep the rate, by at most 50 ms, since the budgeted appends wait behind them. A backup that commits need is not delayed.
The ratio is now 1.23. For seeds 1 to 16 it is at most 1.33, against 1.30 in 0971154d.

**Cost.** Such an excess takes up to 25 ms for each kB, in which the catch-up sends no budgeted append.

**Not solved.** With seed 11, which the test does not run, the last overlap is agreed 3.7 s after the heal, against a target of 3 s. 0971154d takes 3.9 s.

**Test.** `TestExcessOverTheLagLimitLeavesInNoBurst`. Without the fix, 40 kB leave within 50 ms; with it, 4 kB.
