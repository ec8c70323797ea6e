# K512: a deciding tile's stamp made a Go client's ordinary writes fail for good

**Found by** a model that searched the Go client for the mistake of [K486](k486-claim-stamp-refuses-ordinary-writes.md). It was shown with the API server on a fake clock.

**Symptom.** A client claimed a field that it had written before it knew the definition. The deciding tile had a reused name. Every ordinary write to the called tile then got `invalid_argument`.

**Cause.** Such claims share the producers of ordinary requests, which took the deciding tile's advice. That stamp is above the called tile's range.

**Fix.** A writer with shared claims treats that refusal as an expiry at the called tile, and starts again from its clock. It recognizes the message, because another invalid request rules out no abandoned attempt.

**Cost.** While such a client alternates between claims and other requests, each takes a further attempt and a new ID. That was already so if the called tile has the higher range.

**Test.** `TestStampOfADecidingTileRefusesNoOrdinaryWriteOfAGoClient`.
