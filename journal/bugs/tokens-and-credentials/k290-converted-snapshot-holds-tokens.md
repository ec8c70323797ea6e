# A converted snapshot held the tokens' hashes (K290)

**Found by** an independent model-run test of upgrades and snapshots.

**Symptom.** The header of a file from `snapshot convert` had the hashes, names and scopes of the named tokens, and the audit trail.

**Cause.** Only the server's half of `snapshot save` removed them from the cluster state.

**Fix.** Both commands call `State.OmitAccessData`. A restore never used that part, so earlier files revive no token.

**Test.** `TestConvertedSnapshotHoldsNoTokenAndNoAuditTrail`.
