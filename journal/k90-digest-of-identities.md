# K90: an identical retry was refused as other writes

**Found by** an independent model-run test of topology changes.

**Symptom.** The retry of a committed request got `already_exists` after its field or strip was removed and added again.

**Cause.** A receipt's digest covered the IDs of the strip and the field, which differ for a successor with the same name.

**Fix.** The digest covers the hashes of the names, which are the IDs of a first generation. A retry also matches the earlier kind of digest.

**Cost.** Each write of a producer hashes two names. The stored digest changes for strips and fields that a later generation has added.

**Tests.** `TestRetryAfterNameIsAddedAgainGetsFirstResult` and `TestRetryMatchesReceiptOfStoredFormat3`.
