# K44: a voter with a failed disk was never excluded

**Found by** an independent model-run test of storage faults.

**Symptom.** With one replica's disk full or hung, a restart of another node stopped its tiles and the controller indefinitely.

**Cause.** `shouldExclude` looked only at probes, which need no disk. The restarted voter then needed an answer from all three.

**Fix.** A voter is also excluded once it has acknowledged nothing in time for 2 s, if its own grant blames its disk and the owner's disk is not slow. It needs no witness, since the owner hears it.
A disk fault in a probe's answer makes idle logs send an append, so that they notice too.

**Failed attempt.** A disk with fsyncs of 800 ms was excluded and added again in turn, and each addition stopped commits for 500 ms. It now stays out until its fault ends. That alone kept a recovered disk out for up to a second more (seed 7107913583), so the first fast write starts a health check at once.

**Cost.** Exclusions are more frequent, and each makes the other two voters indispensable.

**Tests.** `TestReplicaWithAFailedDiskIsExcluded` and `TestReplicaVotesAgainSoonAfterItsDiskHasResumed`.
