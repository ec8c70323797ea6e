# K379: an aborted write takes effect at the same owner

**Found by** seed 17995813761380 of the simulator. It is open, and comes from the fix of [K203](k203-reverted-owner-and-long-cut.md).

**Symptom.** An owner's clock stands still for 10 s. After it resumes, a write fails by commit timeout. It takes effect a second later, although no backup has become the owner, against P5's last sentence. The client was told that the outcome is unknown.

**Cause.** The node cannot tell the suspension from a revert, so it discards its uncommitted abort and restarts. It wins the next election, and adopts the longer log of a backup.

**Why it is not fixed.** A reverted owner's abort would win that election over acknowledged writes, which is the loss of K203. Compare two histories in which the backups have stored the write, and the owner's clock then loses 10 s:

1. The owner is suspended before it reads their acknowledgements. It resumes, and aborts the write.
2. A snapshot is taken at that moment. The owner reads the acknowledgements, confirms the write to its client, and is reverted before it sends another datagram. It resumes, and aborts the write.

Every node has the same state in both, and P1 requires the write in the second. It must therefore take effect in the first.
Letting a backup win the election would meet the promise's wording, and the write would take effect all the same. It was not built: the client gains nothing, and while the link between the two backups is cut, only the former owner can win (P8).
Only an abort that a backup has stored is final, and the client must be answered within 2 s without one.

**Test.** `discarded_abort` in `test/knownbugs` is expected to fail. It builds the history step by step, since the seed stopped showing it after other changes.
