# K279: an outdated node gave final errors for valid calls

**Found by** independent model-run tests of the clients and of access control.

**Symptom.** A node that had missed the finalization refused a cursor with `failed_precondition`. One that had missed a label answered `permission_denied`, or a false `GAP_TILE_REMOVED`. No client retries those.

**Cause.** Only `not_found` was confirmed by a majority of the cluster state's replicas (K32), and only by the generation, which a finalization keeps.

**Fix.** A missing feature and a missing label are confirmed in the same way, and are `unavailable` otherwise. The replicas report their cluster version too.
That includes `checkOnly` and `observedAtMs`, which the server now checks before the owner does.

**Cost.** Such a refusal takes a call to each replica, and is `unavailable` while they have no majority.

**Tests.** `TestFeatureIsUnavailableAtANodeThatMissesTheFinalization`, `TestWriteFeatureIsUnavailableAtAnOwnerThatMissesTheFinalization`, `TestLabelTokenIsNotDeniedByANodeThatMissesTheLabel`.
