# K241: a link that flapped was bypassed late, or not for long

**Found by** the randomized simulator, with seed 7700000006771.

**Symptom.** A link between two sites failed and healed several times a second. Reads across it still missed their timeout over 2 s later.

**Causes.**

- A comparison of two paths lasts 185 ms if the present one loses nothing. It begins just after an outage, so it often ended before the next, and each such result doubled the pause before another.
- The direct path was used again after twelve answered probes, of which three could be lost. A link that is down half of the time passes that by chance.

**Fix.** A comparison within 3 s of another, or of the return from a relay, runs all four of its series, each from the budget of a comparison. Each lost recovery probe between two replies adds 1 s to the hold time, up to 4 s.

| In the simulator, with three nodes | Before | Now |
|---|---|---|
| 70 periodic patterns, down for 30 to 200 ms and up for 30 to 600: no relay within 20 s | 9 | 0 |
| The same: the first relay after over 2 s | 22 | 7, at most 3.3 s |
| Random phases of up to 420 ms: a read above 100 ms, from 2 to 8 s | 5 of 400 runs | 1 of 1,600, of 102 ms on the relay |

**What stays open.** The seven are outages of at most 70 ms, two to four times a second, which is a loss of 5 to 15%. Outages that short can also fall between the recovery probes, so such a link is tried again at growing intervals.

**Rejected.** Denser recovery probes would add to the idle traffic of [K376](k376-probes-after-a-heal.md).

**Cost.** A link that has flapped or lost packets keeps its relay up to 4 s longer. The budget of the probes is unchanged, but a lossy network uses more of it.

**Tests.** `TestFlappingLinkStaysBypassed` and `TestLinkWithShortOutagesIsBypassed` in `test/knownbugs`, where `shortest_outages` is expected to fail.
