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

**Cost.** Up to four probes a second on each open overlap, on slow networks only. After a silence of 500 ms, the strip's next cell waits for its commit.

**Test.** `TestFailoverDoesNotWaitForANeighbourThatFailedEarlier`.
