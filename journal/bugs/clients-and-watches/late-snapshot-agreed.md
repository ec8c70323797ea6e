# A late snapshot was agreed after an unsettled event

**Found by** the simulator, with seed 1114753645.

**Symptom.** A watch reported an overlap as unsettled, and 8 ms later as `AGREED` without a write that had been acknowledged before the first of these events.

**Cause.** A large snapshot is listed over several iterations. If that takes long, the watch withdraws its agreement meanwhile, but it then delivered the snapshot with the outcome of a read that preceded the withdrawal.

**Fix.** A snapshot that such an event has overtaken is delivered as unsettled. The cost is one more round before the next agreed event.

**Test.** `TestSnapshotFromBeforeAnUnsettledEventIsNotAgreed`.
