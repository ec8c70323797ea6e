# A removal marker returned after a power loss

**Found by** an independent model-run test with real file systems.

**Symptom.** A node was removed and added again on its old directory. Its machine lost power within seconds of the rejoin, and the node then exited as removed at every start.

**Cause.** The marker was unlinked without a sync of the directory, while the new generation was synced to the log. The marker returned, and the file no longer had a later generation than the log.
A node added on another machine had the opposite race: its marker was unlinked before the new generation was stored, so a crash left it exiting with `belongs to machine`.

**Fix.** Before the node runs, it durably renames the marker from `removed` to `readded-GENERATION`. That is deleted at the first start that finds this generation stored.

**Elsewhere.** The creation and deletion of an origin record, and the files of `sheaf credentials`, also lacked a sync of their directory, and now have one; no test covers those.
The store's other unsynced changes are unlinks of files that the next start ignores or removes again.

**Cost.** One directory sync at such a start. A marker that returned under an earlier release must be deleted by the operator.

**Test.** `TestMarkerChangeSurvivesPowerLoss` and `TestNodeAddedAgainOnAnotherMachineKeepsItsDirectory`.
