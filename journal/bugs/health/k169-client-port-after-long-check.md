# K169: a blocked client port is found late after a long health check

**Found by** a model's reading of the [fix for short checks](client-port-after-a-check.md). Only the simulator has shown it.

**Symptom.** An owner's disk stalls for 300 ms, which causes a check but no verdict. Its client port is then blocked, and the tile leaves after 1.4 s, against the documented 1 s. Without the stall it leaves in time.

**Cause.** After a check that took over 90 ms, suspicions start no other for 1 s.

**Failed attempt.** Repeating every check early, except those of loss, made a watch on links near its timeout miss an agreement.

**Fix.** Only the previous test of the port limits the next, as only a check of loss limits the next of its kind. A test that took at most 90 ms is repeated after 200 ms, and a longer one after 1 s, whatever else its check has measured. Slow links make the test itself long, so they get no more checks than before.

**Test.** `TestBlockedClientPortIsFoundInTimeAfterAnotherFault` took 1.32 s without the fix.
