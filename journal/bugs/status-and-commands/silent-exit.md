# A node exited with no message

**Found by** an independent model-run test, in one of three runs of the city under 2% loss and pauses.

**Symptom.** It recurred in one of two runs of three nodes, each with 2% loss and 147 pauses. The exit status showed SIGHUP. The sender was not found; the program sends none.

**Cause.** SIGHUP had its default action. Every error is printed before the exit, so only a signal ends a node in silence. `sheaf machine` takes SIGHUP as a reload, which
makes it likely to reach a node by mistake. The first exit's status was not recorded, so it may have been SIGKILL.

**Fix.** A node logs SIGHUP and goes on.

**Cost.** Closing its terminal no longer ends a `sheaf node`.

**Test.** `TestSIGHUPDoesNotEndANode`.
