# K482, K483: a claim committed twice after the called tile had forgotten producers

**Found by** `TestRandomRetriesCommitAtMostOnce`, with tables of 4 producers, in 8 of 360 seeds. Neither was shown on real processes.

**K482.** A producer had routes, and the tile counted one of its sequences itself while the field was ordinary or the tile was deciding. The tile then forgot the producer.
Once that write was forwarded again, its retry committed as new, because a producer with routes was exempt from the watermark.

The watermark now applies to each sequence without a route of its own.

**K483.** A claim committed through a shared route, and the watermark then passed its stamp. The duplicate's expiry had the age of the forgotten producers, which permitted a new ID.

Each expiry of a route is now limited to the age of the shared routes that may have admitted the request.

**Cost.** On a strip or field that was added later, a producer that only claims renews its ID whenever the called tile's watermark passes its stamp.

**Tests.** `TestForgottenWriteOfAProducerWithRoutesDoesNotCommitAgain`, `TestExpiryAgeCoversAClaimOfASharedRoute`.
