# The status hid a memory limit, and permitted a restart

**Found by** an independent model-run test of the operator's commands.

**Symptom.** While a node at its memory limit refused every write but deletes, `sheaf status` listed nothing. `--can-restart` succeeded for every machine, although it promises that every tile stays writable.

**Cause.** The node checks its memory for each request, and neither its state nor its health includes that.

**Fix.** The server adds the condition to the node's survey. The status lists the node, its tiles are not `writable`, and `--can-restart` and `--can-stop` fail for the other machines.
Its own machine can restart, since that is how the limit is raised. The node stays `ready`: a load balancer that dropped it would also stop the reads, and the deletes that free its memory.

**Cost.** The checks also fail for a machine that shares no tile with the node. With two machines at their limits they fail for all, so the operator must restart one without them.
That answer is true, since the other machine's tiles refuse writes meanwhile. In one run, redundancy stayed restored, and the check passed for the second machine once the first had restarted with a higher limit.

**Not a bug.** After a machine returns, `status --wait` can succeed while the controller's activity still calls it silent. The activity lagged by 0.7 to 1.1 s in three runs.
Redundancy comes from the survey itself: in three more, another machine was wiped at that moment, and the tile kept its write and accepted another.

**Test.** `TestStatusListsANodeAtItsMemoryLimitAndRequiresTheOtherMachines`.
