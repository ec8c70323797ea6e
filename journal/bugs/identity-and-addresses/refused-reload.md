# K42: `sheaf machine` restarted nodes from a refused file

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A reload was refused for a port in use. A node that later lost its directory tried that port at every start.

**Cause.** Any file that passed the dry run became the file of all later starts, although the real submission can still fail.

**Fix.** Until a reload has applied a file, only the nodes that it adds start from it.

**Failed attempt.** At first only the machine's own submission counted. Another independent model-run test showed that a machine without the write token then kept its first file,
so a damaged node looked for its peers at old addresses. The nodes now report a digest of the cluster's nodes and addresses, and a reloaded file with that digest counts as applied.

**Cost.** None.

**Tests.** `TestEmptyNodeDoesNotStartFromARefusedFile` and `TestReloadThatTheMachineCannotSubmitStillReplacesItsFile`.
