# K343: the changes of a removed strip named its successor

**Found by** an independent model-run test of recorded histories. The fix of K331 had caused it.

**Symptom.** A tile left a strip, which was then removed and added again elsewhere. 20 of 20 dead writes named the new strip.

**Cause.** The names of former strips are part of a tile's definition, which their removal does not change.

**Fix.** The decoder uses such a name only while the node's present topology has that former membership.

**Rejected.** Hashing the names into the definition. The cluster state stores that hash, and each removal would restart tiles that it does not touch.

**Tests.** `TestChangesNameAFormerStripOnlyWhileItExists`, which also covers a tile that has joined and left. The simulator now accepts an empty name only for a removed strip or field,
or for a former member without a stored ID in a cluster that began below version 7.
