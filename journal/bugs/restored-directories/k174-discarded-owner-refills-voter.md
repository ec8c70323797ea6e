# K174: an owner that ran on through a restore refills an emptied voter

**Found by** an independent model-run test of the fix for [K167](k167-owner-replaces-excluded-log.md), on real processes.

**Symptom.** An owner is paused through a restore, against step 1 of the manual. The restored replicas acknowledge a write before a controller runs.
The owner resumes, and its voter starts on an empty directory. After the owner's next restart the tile serves the discarded data, and the write is lost.

**Cause.** An empty replica accepts the log of an owner that nobody confirms. That copy wins the next election, and its full header is assumed to descend from the log of the third replica, which is no member.

**Mitigation.** After a plain restart the correctly restored voter is the one that is refused, and its status advised an empty directory.
The status and the manual now say to stop the node that ran on first, and to start only that one on an empty directory.

**Failed attempt.** An owner with a committed epoch and a full header also marked its appends to members as unconfirmed, and an empty replica ignored them.
The original script then kept the write. But an ordinary disk replacement left the tile unavailable: on two machines, and on three if the other replica had missed 32 restarts.
The emptied voter is then the only node that could confirm the owner, and it has no data by which to tell the two cases apart. The guard also left out histories with fewer than 32 restarts. The bug is open.

**Not tried.** The empty replica could ask the third one for a forked log before it accepts an unconfirmed owner. That needs a new exchange, and helps only while the third is reachable.

**Tests.** `refill_by_discarded_owner` in `test/knownbugs` is expected to fail. `requireRefusedHistory` checks the advice.
`TestUnconfirmedOwnerRefillsItsOnlyVoter` and `TestUnconfirmedOwnerRefillsOneOfThreeReplicas` fail with the attempt.
