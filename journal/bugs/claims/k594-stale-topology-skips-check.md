# K594: a Go client with an old topology let an abandoned claim replace its write

**Found by** the model that fixed [K511](k511-readded-field-has-two-writers.md), by reading. It was shown against the fake node.

**Symptom.** A claim was abandoned, and its field was added again as an ordinary one and then as an exclusive one. The client missed the last change. Its write of the key was acknowledged, and the abandoned claim replaced it.

**Cause.** The check of K511 was skipped while the client's topology showed the field as ordinary.

**Fix.** That condition is deleted.

**Cost.** The key of such a claim is refused with `aborted` also while its field is ordinary, until the strip's writer of claims commits again or the program connects a new client.

**Test.** `TestOrdinaryWriteIsRefusedIfAClaimFromBeforeTheRemovalOfItsFieldMayOverwriteIt`.
