# K563: a fast clock during one apply hid overdue values for a day

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** The controller's clock was a day ahead while an apply added a TTL of 5 s, and was then corrected. After an outage, a later value read as fresh and agreed at an age of 16 s.

**Cause.** Values that are older than their field's TTL count from the apply's time. The lineage kept the wrong time, and every value was older than that.

**Fix.** A tile ignores such a time while it is over 1 s ahead of its own clock.

**Cost.** A tile whose clock is over 1 s behind the controller's can treat older values as overdue; [K613](k613-added-ttl-unsettles-slow-clock.md) limits that to a change of owner.

**Left to K264.** An outage that ends just after the wrong time still excuses the values from before it. No timestamp tells that from a true apply at that time.

**Test.** `TestFastClockAtTheApplyOfATTLExcusesNoLaterValue`.
