# K171: purges on a long strip take more than 45 s

**Found by** an independent model-run test of the fix of [K158](k158-purge-loses-conflict.md), on real processes.

**Symptom.** The middle tile of a healthy line of 240 tiles, with round trips of 30 ms, deleted 100 keys. 12 or 13 were listed for more than 45 s, and the slowest for 48 s.
Before that fix the slowest took 44.9 s. On 20 tiles it takes 41 s.

**Cause.** A delete waits for up to two purge delays, 40 s, and then for messages along the strip's spanning tree. The common watermark doubles their path: for the middle of L tiles, from L hops to 2 L.

**Fix.** Up to half of those 40 s was the wait for the strip's next target. A strip of more than 32 tiles now has four targets in each delay, which leaves 20 s for the tree instead of 5.
In the simulator, at round trips of 30 ms, no key is listed for 45 s on a line of 240 or 500 tiles, nor at the end of one of 600. A tile of an earlier release commits its cutoff up to half a delay later, as before.

**Cost.** While such a strip has deletes, each tile commits and sends its bounds every 5 s instead of every 20. Shorter strips are unchanged.

**What is left.** At the end of a line of 1,000 tiles, all 20 deletes take over 45 s. A purge must hear from every tile, and a bound is valid only over the tree's overlaps, so no constant limit holds for every length and round trip.
Without the second pass, a purge can lose a conflict, which is worse.

**Failed attempt.** A long strip asked for its target once a delete was half a delay old, so that the passes overlap the rest of the delay. In the simulator, a delete at the end of 1,000 tiles was listed for 45 s instead of 55, and 7 of the 20 were still late.
On 40 tiles it was listed for only 15 s, below the promised 20, so the purge would need a wait of its own. An earlier target is ruled out, since a tile commits no cutoff younger than half a delay, which would raise its writes' timestamps. It was not kept.

**Tests.** `TestDeletesOnALongStripAreListedForOneToAboutTwoDelays`. The simulation `purge_on_long_strip` is expected to fail.
