# Three fixes missed what 94a9312 had removed or committed

**Found by** an independent model-run test, on real processes.

**Symptom.** Each case spans the upgrade.

1. A strip of a cut-off tile was removed before it, and added again afterwards. A write that the tile then acknowledged vanished.
2. A tile was removed before it, and its name reused afterwards. A retry committed again, over a neighbour's later write.
3. A request committed before it, and one of its fields was removed afterwards. The retry was refused as other writes.

**Cause.** Stored format 3 lists neither removed names nor removed tiles, and its receipts hash IDs that are forgotten with their names.

**Fix.** In the same order:

1. A state of an earlier format stands for unknown removals. No strip or field is added until each tile that was ever redefined has reported its definition once.
2. A former member of a strip counts as a removed tile.
3. New digests carry a 16-bit tag. If an untagged one differs and the request has a name whose ID may have changed, the answer is `out_of_range`, which claims no outcome.

**Not fixed.** A removed tile leaves no trace in format 3 if none of its strips survives, which is [K107](k107-tile-removed-without-a-record.md).
1 in 65,536 old digests looks tagged. Case 3 [later got its first result](k90-digest-of-identities.md).

**Cost.** A tile without an owner since the upgrade blocks additions until it has one or is removed. A digest has 48 bits instead of 64.

**Test.** `TestNameIsAddedAfterTheUpgradeOnlyOnceRedefinedTilesHaveReported`, `TestFormerMemberShowsThatATileNameIsReused` and
`TestReceiptOfFormat3IsNotReportedAsOtherWrites`.
