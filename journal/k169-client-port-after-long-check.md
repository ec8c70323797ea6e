# K169: a blocked client port is found late after a long health check

**Found by** a model's reading of the [fix for short checks](client-port-after-a-check.md). Only the simulator has shown it.

**Symptom.** An owner's disk stalls for 300 ms, which causes a check but no verdict. Its client port is then blocked, and the tile leaves after 1.4 s, against the documented 1 s. Without the stall it leaves in time.

**Cause.** After a check that took over 90 ms, suspicions start no other for 1 s.

**Failed attempt.** Repeating every check early, except those of loss, made a watch on links near its timeout miss an agreement. The bug is open.

**Test.** `client_port_after_disk_stall` in `test/knownbugs` is expected to fail.
