# K352: a backup kept asking a cut-off node for the cluster state

**Found by** the simulator's randomized runs, with seed 17995767280356 at 6fb14af2. 0971154d has it too.

**Symptom.** An owner stopped receiving just after a new revision. Its tile acknowledged no write for about 1 s (P8).

**Cause.** A backup had asked that owner for the revision. It still heard the owner, so it made all five attempts there, and meanwhile ignored the new owner's appends.

**Fix.** If a repeated request has not begun a delta within 100 ms, the node asks another peer that shows the revision.

**Failed attempt.** The remembered alternative can be the source itself, which used up the one change.

**Cost.** A source that needs longer to begin a large delta causes a second transfer. The rule therefore applies once for each fetch, and not to an empty node.

**Test.** `TestBackupFetchesTheStateElsewhereAfterAOneWayCutOfItsSource`. The seed passes with the change on that commit.
