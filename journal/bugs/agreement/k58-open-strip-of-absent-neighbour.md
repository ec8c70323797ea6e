# K58: a third tile unsettled a healthy border after a failover

**Found by** a reviewer's script. On 30 ms round trips tile c was cut off, and 2 s later the owner of its neighbour b crashed. The overlap a-b then stayed unsettled until c returned.

**Cause.** The log of b marked the wide strip as [open towards c](../../decisions/open-wide-strips.md), so the new owner had to hear from c before it agreed with a.
An owner seals the strip when that neighbour fails, but on an idle overlap it noticed the failure only at its next probe, up to 20 s later.

**Fix, in part.** While a wide strip is open, the owner probes those neighbours every 250 ms, and seals the strip after 500 ms without an answer.

**Second part.** A strip also opened for readers that can wait for the commits, and with no reader at all. It now opens, and stays open, only while either side reads the overlap with a timeout below 1 s or ten round trips.
A new flag of `Exchange` reports the neighbour's readers. With `timeoutMs` 1000, the overlap a-b is agreed after the failover even if b crashes together with c.

**Not fixed.** With the default timeout, as in `third_tile_unsettles_healthy_overlap.py` in `test/knownbugs`, the overlap still waits if the owner fails within about a second of the neighbour, or while the neighbour answers probes without being served. The new owner cannot tell whether its predecessor has shown a cell that only c holds,
and to agree without that cell is a wrong answer.

**Failed attempt.** Never opening a wide strip removes the wait. A default watch of a busy wide strip at 40 to 90 ms then has 0 agreed events in 10 s instead of at least 100,
without any fault, and `TestWatchKeepsAgreeingWhenTheRoundTripNearsItsTimeout` fails.

Opening it only from a longer round trip fails as well. With both tiles writing the strip, these of 100 simulated reads with the default timeout were agreed:

| Least round trip | Open | Never opened |
|---|---|---|
| 20 ms | 100 | 38 |
| 24 ms | 99 | 0 |
| 30 ms | 70 | 0 |

Sealing a wide strip after 500 ms without a cell, instead of 30 s, lets seed 771360 pass. It leaves the wait on every strip that is being written, and each burst then begins with a commit.
With bursts of 300 ms every 2.3 s, a default watch had these events:

| Round trip | Agreed; unsettled, at 30 s | At 500 ms |
|---|---|---|
| 30 ms | 370; 0 | 338; 0 |
| 50 ms | 251; 76 | 221; 92 |
| 70 ms | 195; 82 | 135; 118 |

That is a cost without any fault, for a part of a wait that needs two, so it was not kept.

**Why it remains.** A read at b must include what c has acknowledged, and survive both failures only if a backup of b holds that. Even if c sent its cells straight to the backups, the path b, c, backup, b takes one and a half round trips,
which exceeds the default timeout from 67 ms. The alternative, that c acknowledges a write only once b has committed it, makes c's writes depend on its neighbour.

The simulator [no longer excuses it](../tests/kt10-probe-excuses-known-bugs.md), so about one fresh seed in 5,000 fails. In seed 771360, four machines lose power while the line is open. A fifth is wiped, so two of its tiles get no owner.
That seed is an expected failure in `test/knownbugs`.

**Cost.** Up to four probes a second on each open overlap, on slow networks only. After a silence of 500 ms, the strip's next cell waits for its commit.
On slow networks, a round of a busy wide strip that has only readers with long timeouts takes up to three round trips instead of one.

**Tests.** `TestFailoverDoesNotWaitForANeighbourThatFailedEarlier`, `TestFailoverDoesNotWaitForANeighbourWithoutShortReadTimeouts` and `TestShortReadTimeoutOfTheNeighbourOpensAWideStrip`.
