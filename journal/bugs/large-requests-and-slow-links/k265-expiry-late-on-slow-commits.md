# K265: expiry was late on slow commits

**Found by** an independent model-run test of the fields, on real processes.

**Symptom.** 200,000 values were flagged 1.4 s late at a round trip of 30 ms, and 30,000 values 23 s late at 100 ms.

**Cause.** One record of expiries was pending at a time. It stayed at 16 KiB if a commit took 100 ms, because a long round trip was taken for a lack of bandwidth.

**Fix.** Records are pipelined, within what the log commits in 100 ms beyond the latency of its small records (`expiry/window.go`). The two cases are now 0.73 and 0.95 s late.

**What failed on the way.** With many stamps to log, no small checkpoint preceded the expiry, so the idle latency was unknown. The first record is then a small one.

**What is left.** The window starts at 16 KiB and grows eightfold with each round trip, up to 4 MiB. At 100 ms, 100,000 values that were due together were 3.4 s late behind the proxy of `test/knownbugs`. Their strip is then unsettled.
The idle latency is the least of an owner epoch, so a round trip that rises by 100 ms later still counts as a lack of bandwidth.
Measuring it again with a small record was rejected by reasoning. On a link of low bandwidth, one that waits behind a client's request looks like a longer round trip, and the window then grows eightfold and fails writes, as in [K377](k377-stale-expiry-window.md).

**Cost.** If a link loses its bandwidth during a burst, up to 4 MiB of expiries may be ahead of a client's write, in place of 256 KiB.

**Tests.** `TestExpiryIsAtMostASecondLateAtTheRoundTripsOfSites`, `TestExpiriesDoNotFillALinkOfLowBandwidth`.
