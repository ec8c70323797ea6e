# A format 1 directory of a cloned cluster replaced the logs

**Found by** an independent model-run test of upgrades, on real processes.

**Symptom.** A trial cluster had been started from a backup. The real one was upgraded with one of the trial's directories, and lost 30 of 30 keys.

**Cause.** The check of [K10](k10-foreign-format-1-directory.md) took any shared ancestor for proof of one history.

**Fix.** The greatest replica must descend from the process that began another's own epoch, or hold that whole replica. If both others are of one other process, it must descend from that and equal one of them.
Comparing only bytes would miss a clone that has written nothing, whose log is a prefix with a higher epoch.

**Not detected.** A clone of a running cluster whose owner has not restarted since, if it has two of the directories, or one beside an empty one. The real replica is then exactly an old copy with aborted records. It is detected [if that replica is the owner's](wrong-majority-in-upgrade.md).

**Cost.** The tiles also wait beside an old copy whose last epoch was abandoned with records, or beside two replicas that have both missed a restart of the owner.

**Test.** `TestLogOfAClusterThatWasStartedFromACopyDiverges`.
