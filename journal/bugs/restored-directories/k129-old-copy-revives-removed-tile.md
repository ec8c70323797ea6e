# K129: an old copy of a directory revived a removed tile

**Found by** an independent model-run test of the removal of tiles.

**Symptom.** A tile was down to the voters A and C. C stopped, and the tile was removed and added again. A returned with an old copy of its directory, and started beside C
before the other nodes. They elected an owner of the removed tile, and acknowledged a write that vanished.

**Cause.** The name was free once all but one holder had stored the removal. That tolerates an old copy only with three voters, where a restarted replica needs the answers of all three.

**Fix.** A node that drops a removed tile of two voters reports the other one, and remains a holder until that one has stored the removal too. A process that starts with the removal
may lack the header, so it reports all holders. The owner's last report would not do, since a tile excludes a voter without the controller.

**Cost.** One more list in the report of peer protocol 4. The name stays reserved while the second of two voters is down, or while any holder is down and another has restarted or lost its disk
before the controller has committed its evidence. If the missing node is removed without `--abandon-writes`, the generation that adds the name needs that flag. An excluded replica that is down delays nothing.

**Tests.** `TestNameIsReusedOnlyOnceBothOfTwoVotersHaveStoredTheRemoval` and `TestNameIsReusedWhileAnExcludedReplicaIsDown`.

**A gap in the fix.** An independent model-run test of the fix started A on an empty directory before the removal. A had no header and reported no paired voter, so the name was freed, and A's former directory revived the tile.
A copy from the time of three voters had the same effect in the simulator. A process now trusts only a header for which it has known an owner, and otherwise reports all holders. That also covers a former replica without a log.
The cost is that a replica which restarts on its own disk, and finds no owner before it learns of the removal, reserves the name while another holder is down. It cannot tell its disk from an old copy.
`TestNameStaysReservedIfAVoterLosesItsHeaderBeforeTheRemoval` covers both disks.

**A removed voter.** If A was removed together with the tile, it exited without a report. Its disk got a new ID, but an old copy kept the earlier one, and revived the tile beside C.
The controller now takes a holder without a report of the removal as paired with all others. An exiting holder sends a final report, from which the controller takes only the revision and the paired voters,
so an excluded replica that is down still delays nothing. If that report is lost, the name waits for all holders. [The cluster state keeps A's evidence](../topology-changes/k135-dead-paired-holder-blocks-removal.md), so C's return frees the name.
The tests are `TestNameStaysReservedForThePartnerOfAnExitedVoter` and `TestExitedVoterReservesNoNameForAnExcludedReplica`.

**A deposed owner.** A further independent model-run test showed that the appends of a deposed owner also made such a holder trust its header. The header must now list the holder's own process (`TestNameStaysReservedIfADeposedOwnerReachesAReplacedDisk`).
