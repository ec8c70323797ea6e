# K613: adding a TTL unsettled a strip whose owner's clock was behind

**Found by** an independent model-run test of the core, on real processes. It was a regression of [K563](k563-future-ttl-start.md).

**Symptom.** An owner's clock was 3 s behind the controller's when an apply added a TTL of 12 s. A strip with an older value was unsettled for all 12 s.

**Cause.** The tile ignored the TTL's start as being in the future, so the reload made the value overdue at once.

**Fix.** A node that owns a tile when the TTL arrives counts from its own clock's time, if that is the earlier one.

**Cost.** Only that process knows the time. Another that takes over before its clock reaches the start still unsettles the strip until the older values expire.
If the controller's clock was ahead, an owner that learns of the TTL late counts from then, which is left to K264.

**Test.** `TestSlowClockAtTheApplyOfATTLUnsettlesNoEarlierValue`.
