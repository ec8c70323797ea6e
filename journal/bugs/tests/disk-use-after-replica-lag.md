# The test of bounded disk use failed on a busy host

**Found by** a model-run stress of `./test`.

**Symptom.** `TestDiskUseStaysBoundedUnderOverwrites` measured 67 MB on one node. Its limit is 48 MiB, and the manual allows 90 MB.

**Cause.** A lagging replica reproduces it. With one node paused during the last 8 to 77 MiB of writes, 2 of 16 runs failed with 57 and 58 MB.
The node above the limit was the other backup, whose checkpoint had 11 to 16 MB instead of 0.8 MB. Redundancy had been restored and no checkpoint file was incomplete, so waiting for either does not help.

The node is within its documented bounds: a lagging replica may add 16 MiB to a log, and a disk holds up to four checkpoints. The test's limit assumed that no replica lags, and nothing ensured that (KT13).

**Fix.** The test waits for redundancy after each 2 MiB, so no replica can lag further. It writes the same bytes, has the same limit, and measures once, right after the last step.
With a backup paused for 16 MiB of writes, the largest directory had up to 45 MiB in 12 runs. With the steps, and pauses of 0.5 or 1.5 s, it had at most 20 MiB in 13.
Those pauses would let a node pass that frees space only while it is idle, so another 128 MiB follow without one. Their limit adds the 64 MiB that a lagging replica may cost.

**Rejected.** Polling for up to 60 s until the size is within the limit also accepts a node that frees its space late.

**Cost.** About 8 s of serial test time on a busy host.

**Test.** `TestDiskUseStaysBoundedUnderOverwrites`.
