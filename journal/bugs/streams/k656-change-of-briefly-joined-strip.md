# K656: a retained change names no strip at cluster version 7

**Found by** the randomized simulator (seed 88100063920). It is open, and no fix was tried.

**Symptom.** A tile joined another's private strip, wrote it, and left it 2.4 s later. After its owner had restarted, the stream showed that write with an empty strip name.

**What is known.** The lineage has the former member with its stored ID, so this is not K331. The owner's `LocalTile.FormerStripNames` or `Local.FormerStoredIDs` must have lacked it.
The tile's definition after the departure equals that before the join, so a reused definition may be the cause. That was not confirmed.

**Test.** `seed_with_unnamed_strip` in `test/knownbugs` is expected to fail.
