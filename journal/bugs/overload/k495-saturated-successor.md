# K495: a node that takes over the tiles of a lost site stays saturated

**Found by** [a measurement on 54 one-core machines](../../measurements/shedding-at-scale.md). It is open.

**Symptom.** One to three survivors stayed saturated until their extra tiles returned, 25 to 40 s later. Up to 0.54% of all writes failed, and the p99 reached 11 s.

**It is no regression.** The first runs suggested one: two of three with the newer build, and none of three with 847c05bd. The question for another 54 machines was whether that repeats, and what such a node computes.
One host cannot answer it, since its cores are faster and no tunnel shares them. These runs followed a rush hour each, in the order new, old, old, new, new, old.

| Site killed for 20 s | ee58b97b | 847c05bd |
|---|---|---|
| Failed writes, of 5.2 million | 1,839, 0, 0 | 0, 524, 0 |
| Write-to-agreed p99, ms | 4,915, 549, 424 | 774, 4,325, 918 |
| The floor's p99, ms | 51, 58, 52 | 60, 59, 50 |
| CPU time for a write, µs | 229, 224, 228 | 227, 226, 229 |
| The rush hour's p99, ms, without a failed write | 553, 852, 268 | 565, 391, 508 |

**Cause.** The same machines were the last in both builds. They lost 14 to 16% of their core to steal and a third to the tunnel, so the process got 0.38 cores for half as many tiles again.
The profile of three such nodes is flat: 69% in the event loop, of which no step exceeds an eighth. The flush is long only because it has many heartbeats and exchanges.
A node [sheds a tile](k293-slow-owner.md) only to two backups with room, and one of them is down.

**Why it is open.** With a site down, the only successor is the other survivor, which has just taken over the same number of tiles. Handing tiles to it is the trial that failed 9% of the writes on 216 machines instead of 1.9%.
Relief needs a new replica elsewhere, whose copy costs the saturated node more at first, or less CPU time for each watched overlap.

**Test.** `saturated_successor` in `test/knownbugs` is expected to fail.
