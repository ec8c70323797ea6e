# K34: a wide strip's residual counted from the wrong value

**Found by** an independent model-run test of agreement.

**Symptom.** A tile wrote 0, 100,000 and, after a cut, 5. Its residual was 5 instead of 99,995.

**Cause.** A broadcast cell stays in the backlog until the next comparison, and `Backlog.Add` kept the baseline from before that broadcast.

**Failed attempt.** Taking the broadcast value as the baseline assumes that the broadcast arrived. A later test wrote 100,000 and 100,001 after a cut, and the residual was 1 instead of 100,001.

**Fix.** The tile cannot tell the two cases apart, so the backlog keeps both candidates. The greater difference ranks the cell for gossip, and the reported residual is unknown until the neighbour has acknowledged the cell. A flag in a partial exchange tells the neighbour the same.

**A third tile's broadcast.** A later test cut only the border a - b, and let w's write reach both sides. An entry that was already eager kept its old baseline as certain, so identical values had a residual of 100,000.
Such a broadcast now makes the entry ambiguous. A fallback, or a neighbour with readers, also makes a broadcast cell eager, so any eager cell of a wide strip leaves the residual unknown while the neighbour does not answer.

**Omitted changes.** A later test let w's write of 100,000 reach only a, which then wrote 5 to another strip. A lazy cell has no energy, so the residual was 5. A new owner likewise lacks its predecessor's backlog.
The rule is now general. An unsettled read has a residual only if the digests have matched since the last change of owner, and the backlog has no lazy cell and no cell of a wide strip.

**Limits.** A residual omits the neighbour's changes that it has not reported. Metrics and local reads apply the rule only once the neighbour has missed a reply, because an alert counts unknown residuals.

**Cost.** 16 bytes for each cell in a backlog. A cut border with a changed key of a wide strip, or with a new owner, has no residual, and so adds nothing to the energy, which is then shown as "at least".

**Tests.** `TestResidualIsUnknownUnlessTheBacklogIsExact`, `TestResidualCountsFromTheLastBroadcastValue`, `TestEnergyIsAmbiguousUntilABroadcastValueIsAcknowledged`, `TestResidualIsUnknownWhileItDependsOnABroadcast`, `TestNeighbourDoesNotReportAnAmbiguousResidual`, `TestResidualIsUnknownAfterAnyBroadcastOfAnEagerCell`.
