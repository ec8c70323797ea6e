# K239: a border that got a third tile after a failover waited for an absent tile

**Found by** the randomized simulator (seed 5274798890262). Seed 77012148 at ee58b97b is another: a power cut ends the owner 0.8 s after the generation, before it has taken the new definition.

**Symptom.** A strip of A and B got the member C while A was out of reach. B held all of A's writes, but B-C stayed unsettled until A returned.

**Cause.** A strip of two tiles has no sequences. When it becomes wide, B [proves A's prefix](../../decisions/ordered-agreement.md) by having a whole view of A. Only the owner that had compared the digests knew that.

**Fix.** From cluster version 7, an owner with a whole view logs that after each seal of the strip, and in each log rewrite while it is sealed. A load drops the proof at the first later write of A.
If the strip is wide by then, the new owner applies the rule as its predecessor would have.

**What is left.** A strip is sealed after 30 s without a cell, at a handover, and 1 s after the neighbour has failed. An owner that crashes before that may have shown cells which only A has, so its successor must wait whatever the log proves, as in [K58](k58-open-strip-of-absent-neighbour.md).
The proof is also missing if the strip was last sealed below version 7, or an owner has rewritten the log before its first exchange with A. A log with a part of a request has none, and rightly waits.

**Cost.** A new record type of 17 bytes, beside a seal and for each sealed border in a log rewrite. Writes and exchanges do nothing more.

**Tests.** `TestBorderThatBecomesWideAfterAFailoverIsAgreed` and `TestLoggedViewDoesNotProveAPartOfALaterRequest`. `third_tile_after_failover` in `test/knownbugs` is expected to fail on an open strip.
