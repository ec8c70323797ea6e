# K104: status hid the wait for witnesses, and the advice to declare a machine lost looped

**Found by** a model's review of the tests, on real processes.

**Symptom.** Of five machines, only the cluster state's three restarted, one of them empty. `sheaf status` advised starting two replicas of the cluster state, although all three ran. After `declare-lost` for one absent machine,
a refused command advised it for the other, and then for the first again.

**Cause.** A node's status described only its tiles' elections. The advice ignored that a second declaration replaces the first.

**Fix.** A node with a replica of the cluster state reports that log's wait if enough replicas have answered. The advice to declare a machine lost is omitted once one is declared.

**Cost.** None.

**Test.** `TestDeclarationDoesNotReplaceAnotherWitness`.
