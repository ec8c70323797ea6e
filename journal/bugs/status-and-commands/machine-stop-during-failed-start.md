# `sheaf machine` exited 1 if it was stopped while a node failed to start

**Found by** repeating `TestRestartDoesNotApplyAChangedFile` on a saturated host.

**Symptom.** The machine kept restarting a node whose ports were in use. SIGTERM between two attempts gave exit status 0, and during one, 1.

**Cause.** The node's failure to start counted as a failed shutdown.

**Fix.** A node that exits by itself before it has listened no longer fails the machine's shutdown. It still logs its error.

**Found with it.** The test restarted one machine five times, which doubled the tiles' documented return delay towards 64 s, beyond the test's 60 s.
Each case now has its own cluster and restarts it twice, under the same timeout.

**Cost.** None is known.

**Test.** `TestStopFailsOnlyForANodeThatHadStarted`.
