# K10: a format 1 directory of another cluster replaced the logs

**Found by** a model acting as a tester, on real processes.

**Symptom.** One node was upgraded on the directory of an earlier trial. It replaced 30 of 30 acknowledged writes, and status was healthy.

**Cause.** Format 1 has no cluster ID, and the migration adopted the replica with the greatest epoch and length without comparing content.

**Fix.** The owner compares the last 96 KiB that each replica has in common with the greatest. If that agrees with no other non-empty replica, the
tiles wait, all copies are kept, and status names the nodes. One agreeing replica suffices, because the third may end in aborted records.

**Cost.** Two more fetches of at most 96 KiB. The tiles also wait if the only other non-empty replica is too old to overlap. Two directories of the
same other cluster agree with each other, and are not detected.

**Test.** `TestDivergentDirectoryStopsTheMigration`.
