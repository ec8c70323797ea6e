# K489: a TypeScript client's delayed write of a former exclusive field replaced a later one

**Found by** a search for the mistake of [K488](k488-former-claim-field-splits-producer.md) elsewhere. The client showed it with the server of 0971154d too.

**Symptom.** A deciding tile expired a forwarded claim, and the field was later added again as an ordinary one. A delayed request with it and another field replaced a later, acknowledged write of that other field.

**Cause.** `TileWriter` remembered the field as exclusive for good, as in [K486](k486-claim-stamp-refuses-ordinary-writes.md), and sent it under the strip's producer of claims. That producer has no order to the main one.

**Fix.** Each request of a producer of claims has `exclusiveStrip`, as in the Go client, so the tile refuses it unless it is a claim. The client then sends it under the main producer,
and forgets the field once that commits. An abandoned claim of that field is [fenced](k510-claim-of-two-fields-splits-producer.md) first.

For 10 minutes the tile may expire the main producer for that field alone, with the mark of a claim. The client knows by then that the request is ordinary. It withdraws the request,
which rules out the ID's other ordinary attempts, and takes the advised ID once the tile has accepted an empty request of it. A first version without this step could not write the field in those minutes.

| Rejected | Why |
|---|---|
| Read the topology before a write | An apply can follow the read. |
| Send each request of a strip under the producer that has an open attempt | An ordinary write after an unknown claim would need the deciding tile, which is probably down. |
| Forget the field at the refusal | An invalid claim gets the same code, and the next valid one could then expire with an unknown outcome. |

**Cost.** The first write of such a field takes one more attempt, and so does an invalid claim. If the field has an abandoned claim, that write needs the deciding tile.

**Tests.** `typescript_former_claim_field_splits_producer.py --forwarded`, and `client/typescript/test/write.ts`.
