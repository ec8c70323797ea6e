# K11: former machines formed a second cluster

**Found by** a model acting as a tester, on real processes.

**Symptom.** One former machine with its old disk and three with empty ones elected a controller and owners. They reported a stale AGREED and lost a write.

**Cause.** The empty nodes fetched the old state from the one disk, and then counted as witnesses that the cluster state had not moved.

**Fix.** A node that starts empty stores that fact until a controller confirms its state, and is no witness meanwhile. The cluster state lists the nodes
that no controller has confirmed since they were added. They have forgotten nothing, so they count, unless two voters are wiped, which shows a replaced set.

**Rejected.** Counting no unconfirmed disk at all. The random simulation then stalled when a voter was wiped just after machines were added.

**Not fixed.** If the old state dates from the first second of some nodes, or from before their first start, it still lists them as new, and they count.

**Cost.** Stored format 4, and one more revision after nodes are added. If a voter and enough other machines lose their disks together, the cluster state
now waits for `--trust-local-disk`, or for `--recreate-lost-logs` on the empty machines.

**Test.** `TestFormerMachinesWithEmptyDisksElectNobody` and `TestTrustedDiskReplacesWitnessesWithEmptyDisks`.
