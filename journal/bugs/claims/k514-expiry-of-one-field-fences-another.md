# K514: a Go client took an expiry for one field for the end of an abandoned write of another

**Found by** a model, after the fix of [K489](k489-forwarded-claim-field-splits-producer.md) had met this expiry on real processes. It was shown against the fake node.

**Symptom.** A tile expires an ID for the ordinary requests that begin with a formerly exclusive field. The client sent such a request again under a new ID, and an abandoned write of its second field then replaced it.

**Cause.** Every expiry freed all keys of its request, but the tile still accepted that ID for requests that begin with another field.

**Fix.** A key stays with the retired producer until the called tile has committed a later sequence of it, or has expired the whole ID. The client sends an empty request for that.

**Rejected.** The tile could commit the refused sequence itself. `afterSequences` would then take the refused request for a committed one, as in [K263](k263-refusal-counts-as-commit.md).

**Cost.** One commit and one more refused attempt, if a key of the expired request has an abandoned attempt.

**Test.** `TestExpiryForOneFieldFencesNoAbandonedWriteOfAnother`.
