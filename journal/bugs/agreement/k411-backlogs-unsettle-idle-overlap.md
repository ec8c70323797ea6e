# K411: backlogs of watched overlaps unsettled an idle one

**Found by** an independent model-run test of the [partial rounds](../../decisions/saturated-overlap.md), on real processes. No release had it.

**Symptom.** With an agreement budget of 500 kB/s, 6 MB were written to eight watched overlaps. While they drained, two thirds of the default reads of an idle overlap of the same node timed out.

**Cause.** Each part of a backlog took 50 ms of the agreement budget, and waited in the queue of the rounds. A small round had up to eight of them ahead of it.

**Fix.** A part uses only what the budget has saved, and only if that is at least half of its burst. Otherwise the backlog takes its turn in gossip, as in 0971154d. The same script has 77 of 77 agreed reads.

**Cost.** A part is at most seven eighths of the burst. Several backlogs may leave some of the agreement budget unused while they wait for gossip. The rate of a saturated overlap was not measured again.

**Test.** `TestBacklogsOfWatchedOverlapsLeaveAnIdleOverlapAgreed`.
