# K359: the TypeScript client's detour around blocked ports took 6 s instead of 2

**Found by** an independent model-run test of the fix of [K226](../overload/k226-work-for-each-tile.md), which had caused it.

**Symptom.** A client wrote to 100 tiles of one owner, and lost its path to that owner and to two of three seeds. The median tile's write waited for one or two response timeouts.

**Cause.** The queue of probes remembered only its last turn. The tiles' rounds are out of step, so the turns alternated between the two blocked seeds, whose probes were still unanswered.
An overdue call also looked for a new route only after each `LocateTile`, which K226 had made up to 2 s long.

**Fix.** The queue remembers the last probe of each address, which stands for all requests until it ends. The Go client's queue had the same mistake and has the same fix.
An overdue call checks its route every 250 ms. The same run takes 2.0 s, as before K226.

**Cost.** A probe that is lost holds back others of its address until its timeout of 3 s. The budget of probes is unchanged.

**Tests.** The two cases for K359 in the TypeScript client's `read.ts`, and `TestNoTurnGoesToADestinationWhoseProbeIsUnanswered`.
