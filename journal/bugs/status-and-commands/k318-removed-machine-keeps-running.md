# K318: `sheaf machine` keeps running after its removal

**Found by** an independent model-run test of the manual.

**Symptom.** The supervisor stayed active without a node, also after a restart with a stale file and a deleted directory. The manual promises status 78.

**Cause.** It looked for remaining nodes only during its start, before an empty node can learn of its removal.

**Fix.** It exits once no node is supervised and no reload is in progress, since a reload may add one.

**Cost.** A machine whose last node is removed before its file gains a new one needs a start instead of SIGHUP.

**Tests.** `TestMachineExitsAfterItsOwnRemovalAndWithAStaleFile`, and `TestSystemdDoesNotRestartARemovedMachine`, which used to stop the removed machine itself.
