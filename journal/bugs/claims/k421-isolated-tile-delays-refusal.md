# K421: a tile without a backup refused a claim only after 1 s

**Found by** an independent model-run test as a lead, and then shown on real processes.

**Symptom.** 2.5 s after its node was cut off, a tile refused a claim without a `sequence`, or a retry, after 1,003 ms. P5 allows 100.

**Cause.** Such a claim logs no route, so the tile forwarded it without looking at its backups, and waited for the deciding tile's answer.

**Fix.** A tile with no backup in reach forwards no claim.

**Cost.** It refuses those claims even if it could reach the deciding tile, as it already did for a new sequence.

**Test.** `TestTileWithoutABackupForwardsNoClaim`.
