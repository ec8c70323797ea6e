# Added machines waited for a wiped voter

**Found by** the simulator: seed 993527555.

**Symptom.** A new cluster gained three machines, lost power, and then lost one disk. With every machine running, it never elected a controller, and its tiles waited.

**Cause.** Added machines count as witnesses of the cluster state once all others have confirmed it, except a wiped voter. A voter that missed the first epoch may only look wiped,
so it stayed among those others. If it was truly wiped, it could not confirm anything before a controller existed.

**Fix.** If only one voter may have been wiped, it is no witness, so the added machines do not wait for it. That is the existing rule for a voter that certainly was.

**Model check.** The first fix only ended the wait, and left that voter a witness, as it had been before. A bounded model of five machines then elected a replaced set: the voter is wiped and
confirmed just before its release, and one holder of the minimum epoch returns with a copy of the first epoch. Omitting the wiped voter is what makes up for that copy. The present rule has no such election:

| Search | Bounds | Coverage |
|---|---|---|
| The state moves to two other machines | 4 elections, 2 disk faults | Exhaustive after the move, 1.0 million states |
| The same, and those machines are new | The same | 10 steps after the move, 5 million states |
| Former machines start, most of them empty | 2 elections, 1 earlier disk fault | Exhaustive, 0.6 million states |
| Any moves | 60 elections, 12 disk faults | 200,000 random schedules |

The model fails if unconfirmed disks count, or new machines alone. It has no declarations of witnesses, and no even number of machines.

**Cost.** While a voter of the cluster state has been in no epoch, a restart of the others needs a majority of the machines without it.

**Tests.** `TestAddedMachinesDoNotWaitForAWipedVoterThatMissedTheFirstEpoch` and `TestWipedVoterThatMissedTheFirstEpochIsNoWitness`.
