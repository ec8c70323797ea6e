# `declare-lost` ignored a machine that the cluster state waited for

**Found by** the simulator: seed 9100055069 stalled at 94a9312.

**Symptom.** Three machines shrank to two. Only one stored that generation, and then lost its disk in a power cut. The other still counted three machines, and waited for the removed one to confirm that
the cluster state had not moved. Every tile waited too, no message named that machine, and `declare-lost` had no effect.

**Cause.** A declaration was recorded only for the logs that have a replica on the machine. A witness of the cluster state need not have one.

**Fix.** An election that is in progress records any declared machine, and leaves it out of the witnesses. The refusal of a command names the machines that could still confirm.

**Rejected.** Never counting a machine that is being removed. That removal may have been cancelled, and an old disk would then elect without a witness. `apply` returns only once every reachable node has the generation,
so this wait needs both faults during the command. The seed's operator starts no removed node and declares nothing, so the seed still stalls at its commit.

**Cost.** None.

**Tests.** `TestDeclarationReplacesARemovedWitness`. The first version of this fix [asked too few machines](declaration-shrinks-witness-quorum.md).
