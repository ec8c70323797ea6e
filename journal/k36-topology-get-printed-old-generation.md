# K36: topology get printed a cut-off node's old generation

**Found by** an independent model-run test of the operator's commands: 14 of 30 calls printed generation 1 after generation 2 was applied.

**Cause.** The Go client took the file from a random node that answered, and each node answers from its own copy of the cluster state.

**Fix.** `GetTopologyFile` first learns the controller's generation from a survey. It accepts no older file, and asks another node next. Preferring `--address`
would still have printed an old file whenever that node is the one that is cut off.

**Failed attempt.** Requiring a controller broke `TestTilesDoNotNeedTheController`: the command must work after the controller's loss. It then takes the highest
generation of the surveyed nodes and of the cluster state's replicas, and fails if fewer than half of the nodes answer.

**Cost.** One survey for each call.

**Limit.** Without a controller, a generation that only unreachable nodes have is missed.

**Test.** `TestTopologyFileIsOfTheCurrentGeneration` and `TestTopologyFileOfAMinorityIsNotReturned`.
