# K36: topology get printed a cut-off node's old generation

**Found by** an independent model-run test of the operator's commands: 14 of 30 calls printed generation 1 after generation 2 was applied.

**Cause.** The Go client took the file from a random node that answered, and each node answers from its own copy of the cluster state.

**Fix.** `GetTopologyFile` first learns the controller's generation from a survey. It accepts no older file, and asks another node next. Preferring `--address`
would still have printed an old file whenever that node is the one that is cut off.

**Cost.** One survey for each call. Without a controller the command fails; the API's `GetTopologyFile` still returns one node's copy.

**Test.** `TestTopologyFileIsOfTheControllersGeneration`.
