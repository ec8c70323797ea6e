# K593: both clients took the expiry of a claim of two fields for the end of an abandoned claim of one

**Found by** a model that read the fix of [K514](k514-expiry-of-one-field-fences-another.md). It was shown against the fake node and the scripted node.

**Symptom.** A claim of one field was abandoned. The next wrote its key and a second field, expired, and committed under a new ID. The abandoned claim then replaced it.

**Cause.** The called tile expires an ID by the fields of the claim, for example only if an apply has added one of them. The clients freed all keys of the request, as after an expiry by the deciding tile, which has the same mark.

**Fix.** If a key of the expired claim has an abandoned attempt, the client first sends an empty request of the old ID to the deciding tile. Its commit or expiry rules that attempt out.

**Cost.** One more request in that case, and in Go one more refused attempt.

**Later.** [K630](k630-stale-topology-fences-called-tile.md) covers a Go client whose topology does not show the field as exclusive.

**Tests.** `TestExpiryOfAClaimOfTwoFieldsFencesNoAbandonedClaimOfOne`, and the one that names K593 in `client/typescript/test/write.ts`.
