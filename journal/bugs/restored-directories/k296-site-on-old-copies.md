# K296: one site on old copies passed for a restore

**Found by** an independent model-run test of temporary replicas.

**Symptom.** While one site was down, a second returned on old copies after a power cut. Every tile stopped, and the status advised a restore that would have discarded acknowledged writes.

**Cause.** [Two rolled-back voters from one stop](k9-later-directory-at-restore.md) were taken for more than one fault. With temporary replicas, one site has two. It is the mistake of [K228](k228-wiped-site-taken-for-restore.md), in the election.

**Fix.** Two voters of one group are no evidence of a restore. It costs nothing.

**Test.** `TestSiteOnOldCopiesWithTemporaryReplicasIsNoRestore`.
