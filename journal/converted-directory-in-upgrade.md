# One converted directory took over an upgrade from format 1

**Found by** an independent model-run test of upgrades, on real processes.

**Symptom.** One of five nodes started on a trial's directory, or on its own from an upgrade that had been rolled back. The others stored its cluster state, a tile was served empty, and the data of format 1 was deleted.

**Cause.** A node of format 1 has no cluster state and no origin, so it took the first state that a peer showed.

**Fix.** It fetches a revision above the first only once two machines show a state, since each such revision was committed on two. Until then it takes no part in a creation, and status names the node whose directory to check.

**Not fixed.** Two machines with such a state are still believed, also if one is empty and has fetched it from the other. They look like an upgrade that a power cut has interrupted, which must go on. Telling them apart needs the state to record the logs that it was created from.

**Cost.** A machine that is restored from a copy of format 1 waits while only one other machine runs. In a cluster of two machines it must start on an empty directory.

**Test.** `TestStateOfARolledBackUpgradeIsNotTaken`.
