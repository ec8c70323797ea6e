# K58: a third tile unsettled a healthy border after a failover

**Found by** a reviewer's script. On 30 ms round trips tile c was cut off, and 2 s later the owner of its neighbour b crashed. The overlap a-b then stayed unsettled until c returned.

**Cause.** The log of b marked the wide strip as [open towards c](open-wide-strips.md), so the new owner had to hear from c before it agreed with a.
An owner seals the strip when that neighbour fails, but on an idle overlap it noticed the failure only at its next probe, up to 20 s later.

**Fix, in part.** While a wide strip is open, the owner probes those neighbours every 250 ms, and seals the strip after 500 ms without an answer.
The simulator now accepts such an unsettled read only if the strip is wide, and open towards the very neighbour that is absent.

**Not fixed.** The overlap still waits if the owner fails within about a second of the neighbour, or while the neighbour answers probes without being served. The new owner cannot tell whether its predecessor has shown a cell that only c holds,
and to agree without that cell is a wrong answer.

**Failed attempt.** Never opening a wide strip removes the wait. A default watch of a busy wide strip at 40 to 90 ms then has 0 agreed events in 10 s instead of at least 100,
without any fault, and `TestWatchKeepsAgreeingWhenTheRoundTripNearsItsTimeout` fails.

Opening it only from a longer round trip fails as well. With both tiles writing the strip, these of 100 simulated reads with the default timeout were agreed:

| Least round trip | Open | Never opened |
|---|---|---|
| 20 ms | 100 | 38 |
| 24 ms | 99 | 0 |
| 30 ms | 70 | 0 |

**Not tried.** The neighbour could send its cells to the backups too, which saves one of the three hops to a commit. Backups would then hold cells outside the log, and each election would have to collect them.

The simulator's exemption `AwaitsAbsentNeighbour` therefore stays. Without it, 1 of 4,000 seeds failed.

**Cost.** Up to four probes a second on each open overlap, on slow networks only. After a silence of 500 ms, the strip's next cell waits for its commit.

**Test.** `TestFailoverDoesNotWaitForANeighbourThatFailedEarlier`.
