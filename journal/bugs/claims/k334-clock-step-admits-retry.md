# K334: a clock step after a takeover let a claim's retry commit twice

**Found by** an independent model-run test with a history checker, on real processes whose wall clocks it stepped.

**Symptom.** The deciding tile left a strip, and its successor's clock stepped ahead by over 10 minutes. The retry of a release then committed
again, and deleted the next train's claim. Only IDs without a timestamp were affected.

**Cause.** A successor refuses such IDs for 10 minutes, which it measured with the wall clock.

**Fix.** The called tile knows which deciding tile got each sequence ([K255](k255-retry-after-route-change.md)), and keeps that for 10 minutes of monotonic time.
For an ID without a timestamp it now refuses an attempt that would reach a successor.

A monotonic window at the successor was rejected. It would begin again with every owner, unless a new record and cluster version marked its end.

**Cost.** Such a retry gets `out_of_range` without `Sheaf-Min-Producer-Stamp`. A new sequence gets the former answer.

**Not covered.** A first attempt that was forwarded before cluster version 7 has no route, and still depends on the successor's clock.
[`apply` refuses](../../decisions/applies-before-finalization.md) the takeover until 10 minutes after the finalization, which leaves the applies of 0971154d.

**Test.** `TestClockStepAfterATakeoverAdmitsNoRetry`.
