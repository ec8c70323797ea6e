# A move that never ended, and a replica that was never dropped

Randomized runs found both.

**A move during an interrupted removal.** The removal had left two machines that were not retiring, and a tile with two
replicas. A move to another node of one of those machines needs a third replica first. The controller counted the retiring
machines too, so it accepted the move and waited indefinitely. It now counts them only while the tile has a replica on
a retiring node, because the replacement of that replica may be the goal. Otherwise it refuses the move, as in a cluster of two machines.

**An election that outlasted its attempt.** The controller placed a new tile anew after the candidate had won the first
election, and before it had written the header. The header got the members of the abandoned attempt and the revision of
the new one. A node of the first placement therefore kept its replica: it did not look abandoned, and no floor released
it. A new attempt now ends an election in any phase. Restarting every election changed the failing run before the fault,
so its passing proved nothing; the fix leaves the phases alone that already began a new round.

**Waits that one failure could cause.** The simulator had exempted four waits.

| Wait | Result |
|---|---|
| A retiring node took no replica after an interrupted removal, so one later failure went unrepaired. | The controller cancels the removal after 5 s, as it does a departure. |
| A new tile waited the repair delay for an added node, which may have failed. | With one such node it is created elsewhere after 3 s, and moves there if the node starts within the repair delay. |
| A leaving tile refuses writes while the cluster state has no owner. | That takes two failures. Only its leaving strips are exempt now. |
| A log of the first file has one dead and one restarted replica. | That is two failures. After `declare-lost` it is no longer exempt. |

A rollback to a first revision that was lost before its use had been simulated as a wipe. It is a rollback again, and the image counts as a foreign directory.
