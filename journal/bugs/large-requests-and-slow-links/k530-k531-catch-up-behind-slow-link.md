# K530 and K531: a catch-up under writes did not end behind a distant or slow link

**Found by** an independent model-run test of the fix of [K494](k494-distant-catch-up-resets-window.md), on real processes. K530 is fixed, and K531 is open.

**Symptom.** Two tiles took 180 kB of new keys each second, and a backup behind a link of 400 kB/s was down for 12 s. Redundancy had not returned 130 s later. No write failed or was lost.

It looked like a regression, and is none. In single runs on a busy host, 0971154d and the code before this fix took 45 and 49 s at a round trip of 2 ms, 59 and 54 s at 20 ms, and over 100 and 79 s at 50 ms. At 100, 200 and 300 ms both took over 100 s.
Nothing retained changes, so it is not K231.

**Causes.** The simulator separates three.

- K530: Once writes have pushed the lag beyond its limit, only budgeted appends lower that limit. The congestion window lets a flight queue for 1 ms, and the excess leaves it one round trip in three. Even an idle link of 10 MB/s then carries only about 30 kB/s of them at 100 ms.
- K531: The excess leaves in one append for each round trip, sized from an estimate that omits the append's own transmission. At 800 kB/s and 20 ms it left at 1.15 times its growth instead of 1.5.
- K531: A log rewrite triples the growth for a while. If that exceeds the link, appends of up to 256 KiB overflow its queue, and most bytes are repetitions.

**Fix of K530.** Once its schedule has ended, a catch-up's next budgeted append has at least half of the preceding excess, and at most one append of it, whatever the window grants. It stays within the gossip budget.
An acknowledgement that took over two round trips cancels that.

| Simulated seconds to redundancy, before and after | 20 ms | 50 ms | 100 ms | 300 ms |
|---|---|---|---|---|
| One tile, 10 MB/s | 16, 16 | 56, 42 | over 150, 42 | over 150, 64 |
| Ten tiles, 10 MB/s | 16, 16 | 16, 16 | 24, 16 | 78, 34 |
| Ten tiles, 800 kB/s | 28, 28 | 36, 32 | 46, 56 | over 150 in both |
| Two tiles, 400 kB/s | 70, 70 | over 150 in both | over 150 in both | over 150 in both |

On real processes, one tile at 10 MB/s and 100 ms took 52 and 54 s, and over 100 s in both runs without the fix.

**Cost.** A late catch-up keeps a link at 1.5 times the growth of its log, where it reached that rate only in bursts. On links that overflow anyway, the time changed by up to a fifth in either direction.

**Failed attempt at K531.** Each append of the excess grew with the measured round trip, up to twofold. One tile at 800 kB/s and 20 ms then took 94 s instead of over 150. But ten tiles at 400 kB/s and 2 ms went from 68 s to over 150, and the link dropped 210 MB instead of 4.
With a pause after each late acknowledgement, the first took 138 s, so it was not kept. A fix needs a congestion window for the commit class, which would also decide when commits wait.

**Tests.** `TestDistantCatchUpOfABusyLogEndsWithinAMinute`. `catch_up_on_slow_link` in `test/knownbugs` is expected to fail.
