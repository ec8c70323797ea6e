# K7: `declare-lost` during an upgrade from format 1 created tiles empty

**Found by** an independent model-run test, on real processes.

**Symptom.** A machine died during the migration, and `sheaf status` advised `declare-lost`. Its tiles then served none of their keys, and the two intact
copies were deleted.

**Cause.** The declaration let a backup create the tile's first epoch. `Migrator.GetSeed` looked for the tile's records in that backup's own log.

**Fix.** Only the tile's former owner seeds it. Status advises starting that machine, on an empty disk if necessary, and no longer a declaration.

**Cost.** The upgrade needs every former owner started once.

**Test.** `TestDeclarationOfLossCreatesNoEmptyTile`. Its first version passed without the fix: it stopped the owner before the backups had
recovered their own logs, so they waited for another reason.
