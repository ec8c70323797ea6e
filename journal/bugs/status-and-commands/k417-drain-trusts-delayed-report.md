# K417: `cluster drain` approved a stop seconds after another replica had died

**Found by** an independent model-run test of the operator's tools. A change for speed had caused it; no release has it.

**Symptom.** With 39,000 tiles, a repeated `drain` said "can stop" 4 s after a tile's other backup was killed. The stop halted the tile. With 100 tiles it refused.

**Cause.** A large cluster's routine reports [have a budget](../../decisions/takeover-cost.md) of one in 8 s at that size, which changes of the load use up. A voter that stopped being ready counted as routine, and the controller judges a drain by those reports.

**Fix.** While any machine is drained, a change of a node's tiles, their owner epochs or their voters needs no budget. Admitting only a voter's failure would leave the stale report of a tile's former owner.
`--can-stop` and `status` ask the nodes themselves.

**Cost.** A site's outage causes as many reports as in 0971154d while a machine is drained.

**Test.** `TestFailedVoterIsReportedBeyondTheBudgetWhileAMachineIsDrained`. The finder's script on real processes refused the stop in four of four attempts.
