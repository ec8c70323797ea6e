# K81: loss in bursts gave no verdict

**Found by** an independent model-run test of network faults.

**Symptom.** A node that lost 30% of its packets, in bursts of 100 ms, kept its tiles.

**Cause.** `measureLoss` counted each run of missing answers as one loss, so that a pause would give no verdict.

**Fix.** A run counts as up to 8 of the 64 rounds, which alone stays below 15%. Only a whole check ends the fault, since its first rounds may fall between two bursts.

**Cost.** Two short cuts of all links within one second can give a verdict. A node recovers from this verdict up to 0.7 s later. Bursts that are over a second apart still give none.

**Tests.** `TestTilesLeaveANodeThatLosesPacketsInBursts`.
