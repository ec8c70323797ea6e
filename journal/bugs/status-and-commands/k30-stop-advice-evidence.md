# K30: stop advice lacked evidence about the remaining voters

**Found by** an independent model-run test of the fix of K30.

**Symptom.** `--can-restart` approved a stop after which a tile took no write: if the link between the two backups was cut, or if another machine's disk had hung while the cluster was idle.

**Cause.** The advice used only what an owner observes. No traffic tests the link between two backups, and an idle node writes nothing.

**Fix.** In a survey, each backup probes the other voters of its logs, and each voter needs a disk write that ended within the last second. It makes a test write if it has none. A node whose probe or write does not complete reports the machines that its logs then require (`replication/stop_advice.go`).

**Failed attempt.** With the probes of the failure detection, a survey made a backup suspect its owner if the failure timeout was below the round trip. The probes now raise no suspicion.

**Cost.** A survey adds one probe for each pair of backups in each direction, and on an idle node at most one fsync a second. It waits up to 900 ms, within its timeout, for a backup that does not answer. The advice refuses if that fsync outlasts the survey's timeout.

**Tests.** `TestOwnerIsRequiredWhileItsBackupsCannotReachEachOther`, `TestMachinesBesideADiskThatHungWhileIdleAreRequired`.
