# K142: a disk loss soon after the cluster's creation leaves no controller

**Found by** the randomized simulator, with seed 8800015102.

**Symptom.** One of three machines is wiped 6 s after the creation, under heavy packet delay. The cluster state then waits for the witness m1, which runs on its own disk. No data is lost.

**Cause.** No controller has confirmed that disk yet, and an unconfirmed disk is no witness, because it may be an empty replacement. The seed passes without that rule, which K11 needs.

**Not fixed.** No fix has been tried. The candidate is to accept a voter whose disk ID the header lists.

**Test.** `wipe_after_creation` in `test/knownbugs` is expected to fail.
