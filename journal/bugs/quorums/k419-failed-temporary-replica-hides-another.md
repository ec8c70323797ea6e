# K419: a failed temporary replica delayed those of another site

**Found by** the randomized simulator (seed 4530000351).

**Symptom.** A site failed while a tile still had a temporary replica there. The tile got none in one of the running sites for 24 s, although the repair delay was 1 s.

**Cause.** An owner reports only the replica that has been silent for longest. That was the temporary one, so the controller saw no failed permanent replica. It removed the temporary one only once its node's reports were overdue.
The default repair delay exceeds that time, so it added no wait.

**Fix.** A temporary replica is also removed once its owner has found it silent for the repair delay, and its node has not reported for as long.

**Cost.** With a repair delay below 10 s, a temporary replica that only its owner cannot reach may be replaced.

**Test.** `TestFailedTemporaryReplicaDelaysNoOther`.
