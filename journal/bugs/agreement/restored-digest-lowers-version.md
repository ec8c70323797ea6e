# A restored digest could lower an agreed version

**Found by** the simulator (seed 8120554910).

**Symptom.** A watch reported version 246 of an overlap, and 300 ms later version 245.

**Cause.** The participant proposed 246, and the coordinator accepted and reported it. Before the participant heard of that, its digest returned to that of 245, so it numbered its next view 245. The coordinator accepted any version that it had sent.

**Fix.** The coordinator accepts no version below a proposal that it has accepted. Its next view gets a new number.

**Cost.** That case takes one more round.

**Tests.** `TestRestoredDigestDoesNotLowerTheVersion`.
