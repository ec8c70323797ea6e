# K227: founders joined the cluster of a foreign directory

**Found by** the simulator, in a seed that was not kept. A variant that aims its faults at the first round trips after the creation gave the
same symptom in 2 of 16,000 runs.

**Symptom.** No controller was elected. The cluster state waited for machines that counted as having lost their disks, although only one had.

**Wrong guess.** The first diagnosis was that a machine which is cut off from the creation on cannot show that it never had a disk. A founder can: it has stored the origin.

**Cause.** In both runs, one machine got the directory of another cluster before two founders had fetched their first state. They fetched the foreign one instead, since
a host has no record of its cluster until then. The operator had to wipe them, which left no majority of witnesses.

**Fix.** A founder refuses the state of any other cluster, for 30 s from the first that it sees.

A creator that finds an existing state after its first round withdraws the one that it has prepared, so that nobody waits for it.
Without that, `TestStateThatMovesBetweenAnswersIsFound` waited for the timeout.

**Rejected.** A refusal without a timeout. A founder cannot tell whether its creation has completed, and would never join a cluster that `cluster init` has created without it.

**Tests.** `TestFoundersDoNotJoinTheClusterOfAForeignDirectory` and `TestFounderJoinsAnotherClusterAfterATimeout`.
