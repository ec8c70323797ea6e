# `--can-stop` approved a machine beside a full disk (K572)

**Found by** an independent model-run test of the operator's tools. 0971154d has the bug too.

**Symptom.** Another program filled the disk of one machine of three. 15 s later `--can-stop` approved a second machine, and after that stop the tile refused writes within a second.

**Cause.** A node becomes `full_disk` only when a write waits for space. Until it has used up its allocated segments, it is a healthy, current replica, and the checks ignored the space that it measures every second.

**Fix.** A node with less free space than its last checkpoint and one segment of 16 MiB says so in its status. It fails `--can-stop` and `--can-restart` for the other machines and sites that share a log with it.
Its health and `redundancy restored` are unchanged, since its copies are complete and a failover would gain nothing yet.

An independent model-run test of that fix found that `drain` still ended, since it follows the controller. It now also waits for this reason, in the survey that it ran only with sites. The same test found that a node with only the cluster state was overlooked, so that log counts too.

**Cost.** Every drain takes one more survey, which waits for its timeout if a node is silent. The checks can refuse for the duration of a checkpoint on a disk with little more than the recommended size. They reserve nothing: a disk can still fill after an approval.

**Tests.** `stop_approved_beside_full_disk.py` and `TestNearlyFullDiskWithoutTilesRequiresTheMachinesOfTheClusterState`.
