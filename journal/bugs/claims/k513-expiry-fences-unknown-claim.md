# K513: a Go client took an expiry at the called tile for the end of an abandoned claim

**Found by** a model that read the client for a lead on stale topologies. It was shown against the fake node.

**Symptom.** A client that did not know a field to be exclusive abandoned its first claim. The called tile expired the ID for an ordinary write. The next claim had a new ID, and the abandoned one replaced it.

**Cause.** The fix of [K248](k248-claim-counts-as-fence.md) kept an expired ID for its pinned keys only once an answer had shown a claim. The abandoned one had no answer.

**Fix.** The other path is deleted: every expiry retires the producer, and no ID is replaced under a pinned key. A request that has itself got the expiry leaves no pin.

**Cost.** After an expiry, each key with an abandoned attempt costs one refused attempt, also without claims.

**Test.** `TestExpiryAtTheCalledTileFencesNoClaimOfAFieldThatIsNotKnownToBeExclusive`.
