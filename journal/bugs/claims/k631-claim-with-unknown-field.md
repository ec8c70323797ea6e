# K631: a Go client reordered a claim of a known and an unknown exclusive field

**Found by** the model that fixed [K630](k630-stale-topology-fences-called-tile.md), by reading. It was shown against the fake node.

**Symptom.** A claim was abandoned before the client knew its field to be exclusive. The next wrote its key and a field that the client's topology lacked. It was acknowledged, and the abandoned claim replaced it.

**Cause.** The client took the request for an invalid one, and sent it with the strip's writer of claims without looking at the writers of its fields. The node knew both to be exclusive, and committed it.

**Fix.** That shortcut is deleted. If the fields have different writers, the client itself refuses the request with `invalid_argument`, and fetches the topology.

**Failed on the way.** An invalid request then left its exclusive field with the ordinary writer. An independent test showed that later valid claims of that field and another were refused for good.
The client now also refuses a request that would do so.

**Cost.** With an outdated topology, such a refusal can meet a valid request, until the topology has arrived.

**Tests.** `TestClaimWithAnUnknownFieldKeepsItsOrder` and `TestInvalidRequestBlocksNoLaterClaim`.
