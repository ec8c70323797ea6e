# K155: recreated tiles agreed on an empty strip whose cells had survived

**Found by** an independent model-run test of the operator's tools, on real processes.

**Symptom.** Two adjacent tiles lost all their replicas. After `--recreate-lost-logs` their overlap was AGREED with no cells, although a third tile had all 2,000 of their wide strip.

**Cause.** A recreated tile kept its membership, so it counted as a founder, which needs no cells from others. Two empty neighbours have equal digests. The tile also inherited no cutoff or watermark.

**Fix.** The new log begins with a `RecordJoin` without a cutoff for each shared strip, which no other log has. The tile then joins the strip as a former member does, and collects a view of every member.
It expects no founder to have the cells, since all may have been recreated. A log rewrite restates the record until the join has ended.

**Rejected.** Marking the strips as open makes a tile wait only for its own neighbours, which does not cover three recreated tiles in a row.

**Cost.** Until every member of a shared strip has an owner in reach, the recreated tile refuses reads and writes of that strip, and its overlaps are unsettled. All lost tiles of the strip must therefore be recreated or removed.
Stored format 5 gains that meaning of `RecordJoin`.

**Tests.** `TestRecreatedNeighboursAgreeOnlyWithTheSurvivingCells` and `TestStripRecoversIfEveryMemberIsRecreated`.
