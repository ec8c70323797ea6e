# K167: an owner that ran on through a restore replaced the log of a replica that it had excluded

**Found by** an independent model-run test of the fix for [K146](k146-owner-of-discarded-history.md), on real processes.

**Symptom.** As in K146, but one replica had stopped before the owner was paused. The resumed owner replaced that replica's restored log, and the tile then waited with `another history`.

**Cause.** A full header is assumed to descend from the log of any replica that is no member, because such a replica may have [missed any number of restarts](missed-restart-taken-for-fork.md).
In an election the members contradict a discarded history. An append asks no member.

**Fix.** Such an append states whether a voter has confirmed the owner within 1.8 s. A replica that shares no branch with the header ignores it otherwise, and the owner asks for a confirmation and sends it again.
A restored voter is another process, so it confirms no earlier owner.

**Rejected.** Treating the append as a fork, which would refuse a replica that has only missed restarts. Refusing it only while the replica follows another owner, which fails once the replica restarts.

**Limit.** An owner and a second voter that both run on through a restore still confirm each other.

**Cost.** One flag in peer protocol 4. A replica that has missed 32 restarts begins its catch-up one confirmation and one retry later, and only while the owner reaches another voter.

**Tests.** `TestOwnerOfADiscardedHistoryReplacesNoExcludedLog`, and `TestReplicaThatMissedAllListedBranchesRejoinsAnIdleOwner` for the ordinary return.
