# `sheaf machine` restarted nodes from a refused file

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A reload was refused for a port in use. A node that later lost its directory tried that port at every start.

**Cause.** Any file that passed the dry run became the file of all later starts, although the real submission can still fail.

**Fix.** Until a reload has applied a file, only the nodes that it adds start from it.

**Cost.** A machine without the write token keeps the file of its start for its other nodes, as it does after `sheaf topology apply`.

**Test.** `TestEmptyNodeDoesNotStartFromARefusedFile`.
