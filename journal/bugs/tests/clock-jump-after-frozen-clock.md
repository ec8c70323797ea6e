# The verifier's frozen clock jumped after the fault had ended

**Found by** a model-run stress of `TestTilesKeepPromisesAtOtherOwners`.

**Symptom.** Twice on a busy host, the Go client delivered events as agreed that had waited for about 0.7 s behind a blocked handler.

**Cause.** `frozen-clock` stops the monotonic and wall clocks, but not `CLOCK_BOOTTIME`. A node reads that only when the other two seem to diverge, as after a preemption between their readings.
It then added the frozen time at once, seconds after the fault. The jump in `elapsedMs` made queued events look fresh. No real suspend behaves so, and the fault model excludes it.

**Fix.** The fault stops `CLOCK_BOOTTIME` too. `clock.StopBootClock` replaces the function that reads it in the running process, so no jump occurs. The checker is unchanged.

**Rejected.** Restarting the machine 300 ms after the fault passed, but no longer observed the resumed process.
Forcing the jump with a step of the wall clock was not tried. At the end of the fault, the jump would expire the deposed owner's lease, which the fault must preserve. Later, it would need another interval without checks.

**Cost.** A process that was frozen detects no real suspend. `slewed-clock` can still cause a smaller jump in the same way.

**Test.** `TestStopBootClockPreventsJumpAfterFrozenClock` forces a reading of the boot clock. Without the fix, the clock jumps by the frozen 100 ms.
`TestTilesKeepPromisesAtOtherOwners` passed 24 of 24 runs, and 20 of 20 with other seeds and `frozen-clock` alone.
