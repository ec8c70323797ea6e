# K160: an old copy stops its tiles

**Found by** a model that compared the manual with the promises of 94a9312.

**Symptom.** One machine returns with a copy from before 40 restarts of the whole cluster, and all restart together. The tile waits until that directory is emptied, although one old copy is within the fault model (P8).

**Cause.** Since [K146](k146-owner-of-discarded-history.md), nothing shows that a full header descends from a branch that it has dropped.

**Wrong advice.** An independent model-run test found that two machines accept no writes even if one keeps running, and that the status advised emptying the later copy "if the cluster was restored".
After a restore of one machine, that copy is the current one. The status now begins with keeping both directories, and names the copy to replace in each case.

**Not fixed.** This is a cost of the fix for K146. Nothing has been tried beyond the attempts in that entry.

**Tests.** `copy_before_many_restarts` in `test/knownbugs` is expected to fail, in the simulator. `TestCopyFromBeforeAllListedBranchesNeedsAWipe` checks the advice.
