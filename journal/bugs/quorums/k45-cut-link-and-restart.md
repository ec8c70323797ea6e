# K45: a cut link and a restart stopped a tile

**Found by** an independent model-run test of storage faults.

**Symptom.** The owner could not reach one backup, and the other restarted. The tile refused writes indefinitely, although all three ran.

**Cause.** The restarted voter is verified only by an election with all three. The owner could not hold one, and the voter that could still followed it.

**Fix.** The owner's queries name the silent voter. If the restarted one does not find it silent for 1 s, or three failure timeouts, the owner resigns in its favour (`replication/cut_link.go`). The quorum rules are unchanged.

**Rejected.** Excluding the voter without a witness lets a badly connected owner make itself indispensable.

**Cost.** The tile refuses writes for about 1 s after the restart.

**Tests.** `TestTileSurvivesARestartBesideACutLink` and `TestOwnerStaysWhileARestartedVoterCannotReachTheThirdEither`.
