# K342: with one slow clock, an overlap stayed unsettled without end

**Found by** an independent model-run check of histories, in the first fix of [K264](k264-age-starts-again.md). No release had it.

**Symptom.** One wall clock was 30 s behind, and both tiles kept rewriting their reading of a key. After one apply, 0 of 74 reads were agreed.

**Cause.** To need no new encoding, a message with one unproved value was sent as partial, and its receiver marked all of its new values as unproved.
The two readings of one cell passed that mark back and forth. The slow clock made each marked value overdue.

**Fix.** `wire.Exchange.LateValues` lists the late values themselves, so a mark ends with its value. The list also covers a proved value that has waited in a backlog.
Leaving out the receiver's own reading would have ended the loop on a border, but not on a ring.

**Cost.** The list needs cluster version 7. Until then, a tile that gets a late value from a healthy neighbour takes it for new, as 0971154d does.
That failed 3 of 40,000 simulator seeds, all just after a restart. Below version 7, an overlap therefore counts as catching up for 2 s after its digests have matched again,
which ends two of the three. The third has a late value that crosses an overlap whose owners have both kept running. A wrong clock unsettles a strip for those 2 s longer.
A message has 8 bytes more for each expiring value that is over 400 ms old.

**Tests.** `TestWrongWallClockUnsettlesNoRefreshedValueAfterARestart` and `TestValueThatIsPassedOnAfterARestartIsLateBeforeTheFinalization`.
