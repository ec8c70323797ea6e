# K90: an identical retry was refused as other writes

**Found by** an independent model-run test of topology changes.

**Symptom.** The retry of a committed request got `already_exists` after its field or strip was removed and added again.

**Cause.** A receipt's digest covered the IDs of the strip and the field, which differ for a successor with the same name.

**Fix.** The digest covers the hashes of the names, which are the IDs of a first generation. A retry also matches the earlier kind of digest.

**Cost.** During a rolling upgrade, an owner of 94a9312 answers `already_exists` to a retry that an upgraded owner has committed to a strip or field of a later generation.

**Tests.** `TestRetryAfterNameIsAddedAgainGetsFirstResult` and `TestRetryMatchesReceiptOfStoredFormat3`.
