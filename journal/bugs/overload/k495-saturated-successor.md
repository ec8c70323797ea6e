# K495: the node that takes over the busiest tiles of a lost site stays saturated

**Found by** [a measurement on 54 one-core machines](../../measurements/shedding-at-scale.md). It is open, and not traced.

**Symptom.** One node took over 40 tiles, among them both sides of an overlap with 4,700 writes a second. It stayed saturated until they returned, 35 to 40 s later.
In one run 0.54% of all writes failed, nearly all on that overlap. In the other none failed, and that overlap's p99 was 12 s.

**Whether it is a regression** is not known. It showed in two of three runs at 1d2dda1b or 06ea41d9, and in none of three at 847c05bd.
In the four comparable runs the same node took those tiles. A write cost 237 and 240 µs of CPU time, against 233 and 235, and that machine had about a tenth of its core left, so chance may decide.

**What the logs show.** That node logged 32 and 34 stalls of its event loop, against 3 and 3. They lasted 100 to 300 ms, mostly in the flush, with a process at under half a core.
Its first tile left 32 s after the failover in each of the bad runs, so the shedding did not relieve it.

**To try.** A profile of that node's flush in both builds. The changes nearest to it are the summaries in `tile/watch_coverage.go`, the timeouts of [K460](k460-timeouts-below-the-queue.md), and the shedding's conditions in [K403](k403-slow-owner-fails-reads.md).

**Test.** None yet. `tools/measure-sites.sh ./sheaf kill` is the workload.

**Question for 54 machines.** Is it a regression? Alternate 847c05bd and ee58b97b on one set of machines, and profile the survivors while the site is down.
One host cannot answer, since its cores are faster and no tunnel shares them.
