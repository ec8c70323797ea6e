# K271: a repeated restore reported keys that an apply had deleted

**Found by** an independent model-run test of snapshots.

**Symptom.** A field was removed and added again after a restore. A second restore exited with 0 and reported 20 keys, of which the cluster had none.

**Cause.** The command took tiles without client writes as proof that they still held the snapshot.

**Fix.** It is refused once a generation has been applied, or a log recreated, since the restore.

**Cost.** A harmless apply also ends the time in which a repeated restore can add `--replace`. Telling it from a harmful one would take the lineage of every strip.

**Test.** `TestRepeatedRestoreIsRefusedAfterAnApplyHasDeletedData`.
