# `declare-lost` left too few witnesses of the cluster state

**Found by** a model-run review of [the declaration of witnesses](undeclarable-witness.md). The simulator shows the early elections; no lost write was observed.

**Symptom.** The cluster state's log elected with a wiped voter although a machine that could know of its move had not answered.

**Cause.** The declaration of a machine without a replica was never withdrawn when that machine returned. And any declaration made the candidate ask the quorum of a cluster
with one machine less, on the assumption that the wiped voter had not stored the minimum epoch. Of five machines, three store it. If those were the wiped one, the lost one and one
that was down, the other two sufficed.

**Fix.** Any datagram from the machine withdraws its declaration. A declaration lowers the count only to the number of remaining machines, so every surviving quorum is met.
Status advises `declare-lost` only if no other machine could answer instead.

**Cost.** With five machines, or an even number above four, a cluster state with one wiped and one lost machine waits for one more of the others.

**Tests.** `TestReturnOfAWitnessWithdrawsItsDeclaration` and `TestDeclarationDoesNotReplaceAnotherWitness`. The latter replaces a test that required the election with two of five machines.
