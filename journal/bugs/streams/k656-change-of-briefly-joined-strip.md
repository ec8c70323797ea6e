# K656: a retained change names no strip at cluster version 7

**Found by** the randomized simulator (seed 88100063920). It is open, and no fix was tried.

**Symptom.** A tile joined another's private strip, wrote it, and left it 2.4 s later. After its owner had restarted, the stream showed that write with an empty strip name.

**Cause.** The owner had started on a state from before the join, and went straight to one after the departure. The tile's definition has the same hash in both, so the node kept the earlier one, whose `FormerStripNames` is empty.

**To try.** The hash is part of the peer protocol, so it cannot cover those names. `definitions.Installer` could compile a tile again when `Local.FormerStoredIDs` has grown across skipped generations.

**Test.** `seed_with_unnamed_strip` in `test/knownbugs` is expected to fail.
