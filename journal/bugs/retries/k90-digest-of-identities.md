# K90: an identical retry was refused as other writes

**Found by** an independent model-run test of topology changes.

**Symptom.** The retry of a committed request got `already_exists` after its field or strip was removed and added again.

**Cause.** A receipt's digest covered the IDs of the strip and the field, which differ for a successor with the same name.

**Fix.** The digest covers the hashes of the names, which are the IDs of a first generation. A retry also matches the earlier kind of digest.

That kind needs the IDs from before the upgrade, which were forgotten with their names, so such a retry still got `out_of_range`. The first generation after the upgrade
now keeps them in the lineage. The ID of a name that format 3 itself removed is lost, and the answer stays `out_of_range`, which claims no outcome.

**Cost.** About 25 bytes of lineage for each strip or field that format 3 added. Each write of a producer hashes two names. The stored digest changes for strips and fields that a later generation has added.

**Tests.** `TestRetryAfterNameIsAddedAgainGetsFirstResult`, `TestReceiptOfFormat3MatchesAfterItsNamesAreRemoved` and `TestRetryMatchesReceiptOfStoredFormat3`.
