# K5: a write to a strip or field that was added again vanished

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A field or strip was removed and added again. A tile that was cut off, or was still loading its log, then showed the old cells as agreed, and
acknowledged a write that its next definition dropped.

**Cause.** Only the name of a tile waited for its predecessor's end. A client names a strip or a field, and cannot tell two of one name apart.

**Fix.** The cluster state lists the names that each tile has lost. A change that adds one waits until the tile's owner reports a later definition, which
no outdated replica can undo. An owner with an outdated definition reports the revision 0. One dead replica therefore delays nothing.

**Cost.** Reusing a name waits for a tile without an owner; for a field, that is any tile. The controller does not move the replicas of a tile that is
loading a new definition. The entries extend the stored list of removed tiles. For earlier removals, see [the upgrade](../retries/removals-before-upgrade.md).

**Tests.** `TestNameIsNotAddedAgainWhileCutOffTileMayServeIt`, `TestCutOffTileDelaysOnlyItsOwnReturnToStrip` and
`TestNameIsNotAddedAgainWhileOwnerCompilesItsDefinition`. Four earlier tests reuse a name during a partition to check the identities of strips and
fields. They keep their checks, and now apply that generation as the controller of 94a9312 did.
