# A catch-up's excess over its lag limit filled a slow link

**Found by** `TestDefaultPolicyRepairsOverlapsAcrossTheCut`, on capped links with seed 6. 0971154d has the same code; the fix of K203 changed the history that led there.

**Symptom.** In the third second after the heal, the p99 acknowledgement was 1.65 times the steady one, against a target of 1.5.

**Cause.** A paced catch-up waited in the link's gossip queue, so writes pushed its lag 15 kB beyond the limit. Such an excess goes in the commit class, and was meant to leave at twice the rate at which it has grown.
But each round trip carried at least 2 kB. That was 130 to 190 kB/s on a link of 260 kB/s, for a log that grew by 16 kB/s, and the commits of the machine queued for up to 20 ms.

**Fix.** Appends of that least size are spaced to keep the rate, by at most 50 ms, since the budgeted appends wait behind them. A backup that commits need is not delayed.
The ratio is now 1.23. For seeds 1 to 16 it is at most 1.33, against 1.30 in 0971154d.

**Cost.** Such an excess takes up to 25 ms for each kB, in which the catch-up sends no budgeted append.

**During a log rewrite.** The test below failed once an unrelated change had moved its history. It had passed by its seed: 18 of 24 seeds fail at 5b7b50f2, and 21 after that change, with 6,372 bytes in 50 ms against a limit of 5,000.
In the traced run the log grew by 58 kB/s during one stall, twice as fast as in the first, probably through a rewrite, and the excess left at twice that. It now leaves at 1.5 times its growth, and 12 of 12 seeds stay below 4,400 bytes.
While the gossip class is queued, the turns of the two kinds of append then take three times the stall instead of twice.

**Not solved.** With seed 11, which the test does not run, the last overlap is agreed 3.7 s after the heal, against a target of 3 s. 0971154d takes 3.9 s.

**Test.** `TestExcessOverTheLagLimitLeavesInNoBurst`. Without the fix, 40 kB leave within 50 ms; with it, 4 kB.
