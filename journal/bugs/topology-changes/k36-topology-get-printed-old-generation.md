# K36: topology get printed a cut-off node's old generation

**Found by** an independent model-run test of the operator's commands.

**Symptom.** 14 of 30 calls printed generation 1 after generation 2 was applied.

**Cause.** The Go client took the file from a random node that answered, and each node answers from its own copy of the cluster state.

**Fix.** `GetTopologyFile` first learns the controller's generation from a survey. It accepts no older file, and asks another node next. Preferring `--address`
would still have printed an old file whenever that node is the one that is cut off.

**Failed attempt.** Without a controller, the command took the highest generation of the surveyed nodes and of the cluster state's replicas. That missed a generation that
only unreachable nodes have, and the remaining nodes cannot tell whether one exists. The command now fails then. `--allow-stale` asks for the best effort, which
needs half of the nodes; `TestTilesDoNotNeedTheController` checks both forms.

**Cost.** One survey for each call. A script that reads the topology during the controller's outage needs the flag.

**Test.** `TestTopologyFileNeedsAController`, `TestTopologyFileIsOfTheCurrentGeneration` and `TestTopologyFileOfAMinorityIsNotReturned`.
