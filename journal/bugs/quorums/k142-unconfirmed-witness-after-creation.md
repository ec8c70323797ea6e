# K142: a disk loss soon after the cluster's creation left no controller

**Found by** the randomized simulator, with seed 8800015102.

**Symptom.** One of three machines was wiped 6 s after the creation, under heavy packet delay. The cluster state then waited for the witness m1, which ran on its own disk. No data was lost.

**Cause.** A founder is a witness because it has stored the cluster's origin, but a node kept only the last origin that it had been sent. The creator had abandoned an earlier
prepared state, whose query reached m1 last. m1 then counted as an empty replacement, which is [no witness](../identity-and-addresses/k11-former-machines-elect.md) until a controller confirms it.

**Fix.** A node keeps every such origin until it has a cluster state. The same mistake cost a founder its vote in the creation of a log, and its right to take the first state in an upgrade from format 1.

**Rejected.** Accepting a voter whose disk ID the header lists. That passed two searches of the [witness model](new-witnesses-wait-for-wiped-voter.md), but it relaxes a safety rule, and helps neither a founder that is no voter nor one that missed the first epoch.

**Cost.** None. The disk already held one entry for each origin.

**Test.** `TestDelayedCreationQueryLeavesAFounderAWitness`. The seed is no regression test, because it now passes without the fix too.
