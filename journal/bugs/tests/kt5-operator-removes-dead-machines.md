# KT5: the simulator removes dead machines for the product

**Found by** a review of the simulator's exemptions.

**Question.** Once too few machines are left for a quorum, `checkTimedRepair` stops waiting for the report of redundancy, and applies a generation without the latest dead one (`mustRemove`).

**Verdict.** The report is rightly withheld. It permits the next disk fault, which is safe only while [most machines store the cluster state's minimum epoch](../../decisions/voters-and-disks.md), and status says to start or remove the others. P10 promises new replicas, which need no such quorum.
But the branch required only a new placement, so it would have excused a replica that was never built.

**Rejected.** The controller does not remove dead machines by itself. It cannot tell them from machines that are cut off, whose nodes would exit at the heal, and it would change the generation behind the operator's file.

**Change.** The branch now requires every tile to be redundant, within the same time limit, before the removal.
