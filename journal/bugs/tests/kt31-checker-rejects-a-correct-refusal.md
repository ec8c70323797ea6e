# KT31: the simulator took a correct refusal of a restore for a violation

**Found by** the randomized simulator (seed 77011099 at ee58b97b).

**Symptom.** A restore was interrupted after its last step, an apply followed, and the repeated restore was refused. The run failed with "a cluster that has refused every write is refused".

**Cause.** The check knew only writes as a reason. Since [K271](../status-and-commands/k271-repeated-restore.md), an apply after the restore is one too.

**Fix.** The check accepts the refusal if the cluster state shows a complete restore and a later generation.

**Cost.** None.

**Test.** That seed. `TestRepeatedRestoreIsRefusedAfterAnApplyHasDeletedData` requires the refusal.
