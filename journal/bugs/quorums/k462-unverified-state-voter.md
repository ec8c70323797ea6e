# K462: a voter that was never verified is no witness

**Found by** the random simulation, seed 4560005106 at aadd8f08.

**Symptom.** All five machines ran, and one had lost its disk. The cluster state asked for one more witness for ever, and named two running machines.

**Cause.** At 60% loss, one replica of the cluster state missed the new cluster's epochs, so their headers had no disk ID for it. A machine was added, the replicas lost power, and a machine without one lost its disk.
The absent voter then looks wiped, which starts the minimum epoch check and takes its machine from the witnesses. The wiped machine is none either, and the added one counts only after all others, as in [K161](k161-absent-witness.md).
Two witnesses remain, of the three required. Verifying or excluding the voter, which takes about 2 s, ends the exposure.

**Fix.** An apply that adds a node waits until the cluster state's header has no member without a disk ID. Without the added machine, the witnesses suffice.

**Rejected.** Counting that voter is unsafe by itself: its omission makes up for a witness on an old copy. The unconfirmed machine does not prove that there is no such copy,
since it may have been replaced long ago and return empty only now.

**Cost.** Such an apply takes about 2 s longer, and only just after a creation that a replica has missed.

**Test.** `TestMachineIsAddedOnlyOnceNoStateVoterLacksADiskID`.
