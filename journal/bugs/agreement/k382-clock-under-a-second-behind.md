# K382: a clock under a second behind unsettled healthy strips

**Found by** an independent model-run test of the fix of [K264](k264-age-starts-again.md), on real processes.

**Symptom.** With no fault and the writer's clock 0.8 s behind, 95 of 143 reads of a distant overlap were `BACKLOG`. An offset of 1.1 s gave none.

**Cause.** A value was unproved from a lag of 400 ms, but its writer's clock was probed only from 1 s. It became overdue just before its ordinary flag.

**Fix.** The second threshold is gone: every late value starts a probe. The same test has 142 of 142 agreed reads.

**Cost.** Values that are really 0.4 to 1 s late now cost what later ones did: a probe a second for each pair of nodes, or one in 30 s on an overloaded path, and a search for the writer's owner every 5 s. It was not measured under load.

**Test.** `TestWriterClockThatIsUnderASecondBehindUnsettlesNoExpiry`.
