# K347: the routes of claims filled their table

**Found by** an independent model-run test of the fix of K255, which had caused it.

**Symptom.** After the claims of 65,536 timestamped producers within 10 minutes, a tile refused to forward those of any new one.

**Cause.** Routes were kept like IDs without a timestamp, which cannot be forgotten early.

**Fix.** Beyond 16,384 routes, new timestamped producers share one entry for each strip, field and route. It holds their highest stamp. If the route changes within
10 minutes, the IDs up to that stamp expire for that strip and field. The entry is another pseudo-producer, so it needs no new encoding.

**Failed.** At first every stamp entered the shared entry. An independent model-run test sent one in microseconds, and after a change of the route a healthy client was
advised that stamp and wrote a version in the year 2221. An ID that is over 10 minutes ahead of the clocks of the owner and each backup now keeps a route of its own, [up to a limit](k378-future-producers-fill-routes.md).

**Rejected.** Forgetting routes under the tile's watermark. Their stamps are in the deciding tile's range, and would expire the tile's ordinary producers.

**Cost.** While a tile has shared routes, each of its requests with a sequence scans them. IDs without a timestamp are still refused at 65,536 routes.

**Tests.** `TestTimestampedProducersShareARouteOnceTheTableIsFull`, `TestFutureProducerSharesNoRoute`.
