# K248: the Go client took a forwarded claim for a fence

**Found by** an independent model-run test of the clients, with a proxy that stalled one connection.

**Symptom.** 127 of 200 keys went back from an acknowledged value to that of an abandoned write.

**Cause.** A field that a client wrote before it knew it to be exclusive shares the tile's producers. Every commit counted as ruling out the
producer's lower sequences, but the deciding tile counts a forwarded claim, and the called tile still accepted them.

The same mistake had four more forms:

| Client | Mistake |
|---|---|
| Go | An expiry at one of the two tiles counted as a fence at both, and replaced the ID that the other still accepted. |
| Go | An ordinary commit counted as a fence for an abandoned claim of a field that the client did not know to be exclusive. |
| TypeScript | An expiry at the called tile replaced the ID of an abandoned claim. |
| TypeScript | The first claim of a second field after a takeover replaced the strip's producer, which might have an abandoned claim. |

**Fix.** An answer shows which tile has counted it: a forwarded commit has no session. Only the called tile's answers raise the fence. A key
stays with the producer of its abandoned attempt until it commits, and an ID that one tile refuses stays in use for the keys that need it at the other.

**Cost.** After an expiry, each such key costs one refused attempt. A shared claim whose keys have abandoned attempts under several producers
fails with `aborted`; it used to wait without end.

**Unknown fields.** That refusal first needed the field to be known as exclusive, so a client without the topology, or with an earlier one, sent such a claim after ordinary fences.
A request now relies on a fence only if the topology shows all of its written fields to be ordinary. The test decodes the request, and runs only where a fence would decide.
An ordinary request of such a client gets the same `aborted`, and starts a refresh of the topology. The TypeScript client has one request in flight and no fences.

**Tests.** `TestForwardedClaimFencesNoOtherRequest`, `TestOtherRequestFencesNoClaimOfAFieldThatIsNotKnownToBeExclusive`,
`TestClaimIsRefusedIfItsAbandonedAttemptsHaveDifferentProducers`, `TestRequestWithAnUnknownFieldReliesOnNoFenceOfTheCalledTile`, and `client/typescript/test/write.ts`.
