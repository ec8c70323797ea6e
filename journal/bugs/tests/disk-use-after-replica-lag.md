# The test of bounded disk use failed on a busy host

**Found by** a model-run stress of `./test`.

**Symptom.** `TestDiskUseStaysBoundedUnderOverwrites` measured 67 MB on one node. Its limit is 48 MiB, and the manual allows 90 MB.

**Cause.** A lagging replica reproduces it. With one node paused during the last 8 to 77 MiB of writes, 2 of 16 runs failed with 57 and 58 MB.
The node above the limit was the other backup, whose checkpoint had 11 to 16 MB instead of 0.8 MB. Redundancy had been restored and no checkpoint file was incomplete, so waiting for either does not help.

**Fix.** The test runs apart from the parallel tests of its package, which makes such a lag less likely. It measures once, as soon as redundancy is restored.

**Rejected.** Polling for up to 60 s until the size is within the limit also accepts a node that frees its space late.

**Cost.** About 3.5 s of serial test time. A replica that other processes stall near the end of the writes can still fail the test.

**Test.** It passed 50 of 50 runs, and 30 of 30 with three clusters on two cores.
