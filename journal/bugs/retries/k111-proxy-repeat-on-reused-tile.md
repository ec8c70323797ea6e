# K111: both clients applied a write twice if a proxy repeated it after its tile was added again

**Found by** an independent model-run test of the clients.

**Symptom.** A write committed, its tile was removed and added again, and a proxy repeated the request. The client sent it under a new producer ID, and it overwrote a later write.

**Cause.** Both clients took the refusal of an expired producer as proof that no copy had committed. That holds after 10 idle minutes, but a reused name or a full producer table expires an ID at once.

**Fix.** The refusal gives the least age of a request whose outcome the tile no longer knows. A client that may be behind a proxy takes a new ID only for a younger request, and otherwise reports an unknown outcome.
Both are durations, so no clocks are compared.

**Rejected.** Comparing the watermark with the client's clock would end every client's first write as unknown on the successor of a [tile without a report](k85-retry-on-reused-tile.md).

**Cost.** The age also begins again when an owner loads the tile. A proxied request with an expired ID that spans that moment ends as unknown. The client's next write succeeds.

**Tests.** `TestProxiedWriteGetsANewProducerOnlyIfItIsNewerThanTheExpiry`, `TestRefusalGivesTheAgeOfTheLatestUnknownRequest`, and the TypeScript test "a request gets a new producer only if it is newer than the expiry".
