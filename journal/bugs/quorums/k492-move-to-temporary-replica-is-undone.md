# K492: a move to a tile's temporary replica is undone

**Found by** an independent model-run test of the fix of [K370](k370-move-waits-for-a-site.md), on real processes. 0971154d has it too.

**Symptom.** Nine machines were in three sites, and one site was down. `move-tile` to each tile's temporary replica in its owner's site succeeded, and within 10 s three to six of six tiles were back on their former nodes.
A repeated move waited until the site returned. No write was lost.

**Cause**, from the code. The route makes the former permanent replica the temporary one while both stay voters, so the log's header keeps the earlier roles. `findPermanentSuccessor` follows the header and hands the tile back.
`beginHandoverIfDue` never returns it, since `isReliable` is false for a voter in the owner's group.

**Fix.** The move is refused while the tile has temporary replicas, like [any other within that site](k246-moved-voter-is-excluded-first.md), which also gives the cost.

**Rejected.** To keep the tile on the new node is one condition, but an owner that the header calls temporary has only one partner (`isOnlyPartnerOfFour`),
so its commits would depend on one machine for the rest of the outage. To exchange the roles in the header is a new kind of voter change.

**Test.** `TestMoveWithinASiteIsRefusedWhileAnotherIsDown`.
