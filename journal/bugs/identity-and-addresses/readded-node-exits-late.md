# A node exited as removed after it had been added again

**Found by** the random simulation, seed 3420020096. Reading the supervisor for the same mistake found the second case, which a test on real processes confirmed.

**Symptom.** A removed node still ran with its old file when the operator added it again. It then exited, and nothing started it.

**Cause.** No peer lagged, unlike in [K43](k43-readded-node-exits.md).

1. The node received its removal, correctly confirmed, and compiled that generation for 0.8 s. The next one committed meanwhile, and the node acted on the old confirmation.
2. A reload gave the new file only to a node that had already retired. One that learned of its removal after the reload stayed down.

**Fix.**

1. After compiling a generation that lacks it, a node stops serving and fetches the state again. It exits only if that has the same generation.
2. `sheaf machine` starts a node that retires once more, with the file of the last reload, if that lists it.

**Limit.** A generation can still commit while the last confirmation is in flight, or in the 40 ms before the exit. A node cannot tell that from a generation just after its exit.
In both cases the documented start or SIGHUP with the new file runs it, whichever comes first.

**Cost.** A removed node exits one confirmation later, about 200 ms. If it is cut off in between, it owns no tile and does not exit.
After an earlier reload, a removed node may be started once more, and retires again.

**Tests.** `TestNodeThatIsAddedAgainWhileItCompilesItsRemovalKeepsRunning`, `TestReloadAddsANodeAgainThatHasNotYetLearnedOfItsRemoval`.
