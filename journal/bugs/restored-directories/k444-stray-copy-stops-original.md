# K444: a stray restored copy stopped its original's nodes

**Found by** an independent model-run test of the fix of [K252](k252-earlier-cluster-serves.md), which had caused it.

**Symptom.** In the set-up of [K443](../identity-and-addresses/k443-copy-at-an-unapplied-address.md), the copies were the replicas of the cluster state. The three unmoved nodes exited as if they had run on through a restore.

**Cause.** The copies had a controller and a recorded restore, which is all that the verdict needs. An address that only the file had gave them a session.

**Fix.** That of K443: a confirmed node gives no session at such an address to a process of another history, nor, while it has a controller, to one that could still get such a history.
The verdict thus comes from an address of the cluster state, where a copy has replaced its original.

**Why the fix of K252 stays.** The old bug was worse. Without the verdict, replicas that have run on acknowledge writes that are lost, for as long as they run. A verdict stops nodes, and keeps every directory.
Replicas of the cluster state that are started on copies by mistake, behind a partition, still stop the others at the heal. That is the very sequence of `group_runs_on_through_restore.py`, so no rule can tell the mistake from the restore.
The histories have forked either way, and without the verdict both would acknowledge writes. The message names the remedy for each case.

**Cost.** Nodes that have run on get no verdict from restored machines at new addresses, as before the fix of K252.

**Tests.** `TestAddressOfAnUnappliedFileGivesNoCopyTheName`, and `moved_copy_beside_original.py`.
