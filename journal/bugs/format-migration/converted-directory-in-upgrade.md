# One converted directory took over an upgrade from format 1

**Found by** an independent model-run test of upgrades, on real processes.

**Symptom.** One of five nodes started on a trial's directory, or on its own from an upgrade that had been rolled back. The others stored its cluster state, a tile was served empty, and the data of format 1 was deleted.

**Cause.** A node of format 1 has no cluster state and no origin, so it took the first state that a peer showed.

**Fix.** It fetches a revision above the first only once two machines show a state, since each such revision was committed on two. Until then it takes no part in a creation, and status names the node whose directory to check.

That let two such directories through. In an interrupted upgrade, a node that lacks the state has stored its origin as a founder, or is listed in it as new. Any other node can rightly
have only an old copy, which is the one disk fault, so it waits until most machines show a state. A checkpoint had dropped a founder's origin, and now repeats it.

**What no fix can change.** Two converted directories of three are exactly a cluster in which one machine has returned with a copy from before the upgrade, and that machine must catch up.

**Cost.** A machine that is restored from a copy of format 1 waits until most machines run. In a cluster of two machines it must start on an empty directory.

**Tests.** `TestStateOfARolledBackUpgradeIsNotTaken`, `TestFoundersResumeAnUpgradeThatOnlyAMinorityHasStored`.
