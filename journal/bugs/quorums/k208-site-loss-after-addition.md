# K208: the cluster state waits for an added machine after the loss of a site

**Found by** the randomized simulator, in which a command never ended.

**Symptom.** Of three sites, one has a single machine. A second is added to it, but not started. Both machines of another site lose their disks, and a second
replica of the cluster state restarts. All machines then run, but no controller is elected, and every tile in the same position waits too (P8, P12).
The status advises starting two machines that already run.

**Cause.** The candidate needs two sites as witnesses of the minimum epoch, and a site is one only if more than half of its machines answer from a confirmed disk.
The wiped site cannot, and the added machine has no confirmed disk. The rule from [K11](../identity-and-addresses/k11-former-machines-elect.md), by which an added machine counts once all
others have answered, omits only the wiped voter. It therefore waits for the other machine of the wiped site. With one wiped disk, or with no second restart, the cluster recovers.

**Fixed** later; see [temporary replicas](../../decisions/temporary-replicas.md). At first, nothing was tried. Omitting the whole site from that rule would end this wait. But the rule is safe because the remaining machines were a quorum before the addition, and
that is not shown for sites: they may have been added with the machines. The model of [sites](../../decisions/sites.md) would have to check it first.

**Workaround.** Stop the added machine, and declare it lost.

**Test.** `TestAddedMachineCompletesItsSiteAsAWitness`.
