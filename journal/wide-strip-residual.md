# A wide strip's residual counted from the wrong value

**Found by** an independent model-run test of agreement. A tile wrote 0, 100,000 and, after a cut, 5. Its residual was 5 instead of 99,995.

**Cause.** A broadcast cell stays in the backlog until the next comparison, and `Backlog.Add` kept the baseline from before that broadcast.

**Failed attempt.** Taking the broadcast value as the baseline assumes that the broadcast arrived. A tester wrote 100,000 and 100,001 after a cut, and the residual was 1 instead of 100,001.

**Fix.** The tile cannot tell the two cases apart, so the backlog keeps both candidates. The greater difference ranks the cell for gossip, and the reported residual is unknown until the neighbour has acknowledged the cell. A flag in a partial exchange tells the neighbour the same.

**A third tile's broadcast.** A tester cut only the border a - b, and let w's write reach both sides. An entry that was already eager kept its old baseline as certain, so identical values had a residual of 100,000.
Such a broadcast now makes the entry ambiguous. A fallback, or a neighbour with readers, also makes a broadcast cell eager, so any eager cell of a wide strip leaves the residual unknown while the neighbour does not answer.

**Limits.** In those last two cases the residual still counts from the old value while the neighbour answers, or until it misses a reply.

**Cost.** 16 bytes for each cell in a backlog. A cut border of a wide strip with a changed key has no residual, and so adds nothing to the energy, which is then shown as "at least".

**Tests.** `TestResidualCountsFromTheLastBroadcastValue`, `TestEnergyIsAmbiguousUntilABroadcastValueIsAcknowledged`, `TestResidualIsUnknownWhileItDependsOnABroadcast`, `TestNeighbourDoesNotReportAnAmbiguousResidual`, `TestResidualIsUnknownAfterAnyBroadcastOfAnEagerCell`.
