# K171: purges on a long strip take more than 45 s

**Found by** an independent model-run test of the fix of [K158](k158-purge-loses-conflict.md), on real processes.

**Symptom.** The middle tile of a healthy line of 240 tiles, with round trips of 30 ms, deleted 100 keys. 12 or 13 were listed for more than 45 s, and the slowest for 48 s.
Before that fix the slowest took 44.9 s. On 20 tiles it takes 41 s.

**Cause.** A delete waits for up to two purge delays, 40 s, and then for messages along the strip's spanning tree. The common watermark doubles their path: for the middle of L tiles, from L hops to 2 L.

**Not fixed.** No fix has been tried. A purge must hear from every tile of the strip, so no constant limit holds for every length. Without the second pass, a purge can lose a conflict, which is worse.

**Test.** The simulation `purge_on_long_strip` is expected to fail.
