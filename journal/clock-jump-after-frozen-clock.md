# The verifier's frozen clock jumped after the fault had ended

**Found by** a model-run stress of `TestTilesKeepPromisesAtOtherOwners`.

**Symptom.** Twice on a busy host, the Go client delivered events as agreed that had waited for about 0.7 s behind a blocked handler.

**Cause.** `frozen-clock` stops the monotonic and wall clocks, but not `CLOCK_BOOTTIME`. A node reads that only when the other two seem to diverge, as after a preemption between their readings.
It then added the frozen time at once, seconds after the fault. The jump in `elapsedMs` made queued events look fresh. No real suspend behaves so, and the fault model excludes it.

**Fix.** The fault restarts the machine 300 ms after its clocks resume. The checker is unchanged.

**Cost.** A run no longer observes a resumed process for longer than that. `slewed-clock` can cause a smaller jump in the same way.

**Test.** `TestTilesKeepPromisesAtOtherOwners`. With a build that forces the jump and blocks handlers more often, it failed 4 of 6 runs before the fix and none of 6 after it.
