# K489: a TypeScript client's delayed write of a former exclusive field replaces a later one

**Found by** a search for the mistake of [K488](k488-former-claim-field-splits-producer.md) elsewhere. It is open. The present client shows it with the server of 0971154d too.

**Symptom.** A deciding tile expired a forwarded claim, and the field was later added again as an ordinary one. A delayed request with it and another field replaced a later, acknowledged write of that other field.

**Cause.** `TileWriter` remembers the field as exclusive for good, as in [K486](k486-claim-stamp-refuses-ordinary-writes.md), and sends it under the strip's producer of claims. That producer has no order to the main one.

**Rejected.** `#chooseProducer` could also consider the producers of claims for open attempts. Those are tracked by strip, so each ordinary write after an unknown claim would use a stamp that the called tile may refuse as invalid.

**To try.** The client must learn that the field is no longer exclusive before it writes, which would end K486 too.

**Test.** `typescript_former_claim_field_splits_producer.py --forwarded` is expected to fail.
