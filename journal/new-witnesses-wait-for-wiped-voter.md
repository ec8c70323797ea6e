# Added machines waited for a wiped voter

**Found by** the simulator: seed 993527555.

**Symptom.** A new cluster gained three machines, lost power, and then lost one disk. With every machine running, it never elected a controller, and its tiles waited.

**Cause.** Added machines count as witnesses of the cluster state once all others have confirmed it, except a wiped voter. A voter that missed the first epoch may only look wiped,
so it stayed among those others. If it was truly wiped, it could not confirm anything before a controller existed.

**Fix.** If only one voter may have been wiped, the added machines do not wait for it. That is the existing rule for a voter that certainly was. No cost.

**Test.** `TestAddedMachinesDoNotWaitForAWipedVoterThatMissedTheFirstEpoch`.
