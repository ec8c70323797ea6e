# K43: a node that was added again exited as removed

**Found by** an independent model-run test, on real processes.

**Symptom.** A generation removed a node and the next added it again. A lagging peer sent it the first of them, and it exited, also at each later start.

**Cause.** A node believed any state that lacked it, unless its own file had a later generation.

**Fix.** A peer sends a node a state that lacks it only after the controller has confirmed, since the request, that this state is the latest.
The random simulation no longer restarts a member that has exited as removed, and fails if one does so without having been removed since its start.

**Cost.** A removed node exits up to 200 ms later, and only while there is a controller. A peer of the previous release still answers at once.

**Test.** `TestLaggingPeerDoesNotStopANodeThatWasAddedAgain`.
