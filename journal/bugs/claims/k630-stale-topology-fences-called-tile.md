# K630: a Go client with an outdated topology still let an abandoned claim replace a later one

**Found by** the model that fixed [K593](k593-expiry-of-one-claim-field.md), by reading. It was shown against the fake node.

**Symptom.** As in K593, but the client did not know one or both fields to be exclusive. The key's history was 2, 1.

**Cause.** Without either definition, the client fenced the old ID only at the called tile. With one, the request took the shortcut of [K631](k631-claim-with-unknown-field.md), which did not record it as a claim.

**Fix.** If only the expiry's mark shows a claim, the client fences both tiles: the called one, and then the deciding tile of the request's strip. The shortcut is deleted.

**Rejected.** A refusal would also hit the ordinary requests of [K514](k514-expiry-of-one-field-fences-another.md), which get the same mark.

**Cost.** One more empty request and refused attempt, if a key of the expired request has an abandoned attempt. An ordinary request of K514 then needs the deciding tile to be reachable.

**Test.** `TestExpiryFencesNoAbandonedClaimIfTheTopologyIsStale`.
