# K511: a Go client's abandoned write replaced a later claim after its field was added again

**Found by** a model that searched the Go client for the mistake of [K489](k489-forwarded-claim-field-splits-producer.md). It was shown against the fake node.

**Symptom.** A field was exclusive, then absent or ordinary in the client's topology, and then exclusive again. A write from the time in between replaced a later, acknowledged claim.

**Cause.** That write went to the tile's ordinary writer, but the field stayed marked as separate. Later claims returned to the strip's own writer, which has no order to the other.

**Fix.** A field that the ordinary writer has written stays with it. A request that may be a claim is refused with `aborted` while the strip's writer may still write its key.

**Cost.** That refusal can last until the program connects a new client. It needs a claim of unknown outcome from before the field's removal.

**Later.** [K594](k594-stale-topology-skips-check.md) extends the check to a field that the client's topology shows as ordinary.

**Tests.** `TestClaimsKeepTheirOrderWhenAnExclusiveFieldIsAddedAgain`, `TestRequestIsRefusedIfAClaimFromBeforeTheRemovalOfItsFieldMayOverwriteIt`.
