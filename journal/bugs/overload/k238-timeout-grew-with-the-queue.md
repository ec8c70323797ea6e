# K238: An overloaded owner that froze kept its tiles for seconds

**Found by** a model-run test of overloads on one host.

**Symptom.** An owner that had been short of CPU time got SIGSTOP. Its tiles failed over after 2.1 to 3.8 s, although the documented limit is six failure timeouts, or 0.9 s.

**Cause.** A backup counts missed probes at half of the round trip, and that round trip included the wait in the owner's socket.

**Fix.** Once a node that has announced a lag has sent nothing for five timeouts, its misses are counted at the pace of an idle path. The same run then took 0.96 s.

**Rejected.** Excluding the queue from every probe interval also shortens the time for which a late node that still runs is tolerated. In a general overload, that moves tiles to nodes that are as late.

**Still open.** Such an owner takes six timeouts instead of one. A node that gets little of its core is silent for several timeouts in the middle of one step, and no message can tell that from a freeze.
A shorter limit brings back the [needless failovers](../../decisions/needless-failovers.md). An exit is still noticed at once, by the refused connection.
A connection to its client port does not decide either: the kernel of a stopped process accepts it, and that of a virtual machine whose time is stolen is as silent as one without power.

**Tests.** `TestOwnerThatFreezesAfterALongLagLosesItsTilesInSixTimeouts`, and the expected failure `freeze_after_lag`.
