# K25: a committed write was reported as refused in a browser

**Found by** an independent model-run test of the clients, in Chromium behind a layer 4 load balancer.

**Cause.** Chromium repeats a POST whose keep-alive connection closes without a response. The first delivery had committed, another node refused the second
as `unavailable`, and the client took that refusal to cover the attempt.

**Fix.** A transient refusal, an unknown token, or a refusal that says that the tile has dropped the result, leaves the outcome unknown until the owner answers for the sequence. That holds in Node.js too,
since a proxy can do the same. The [Go client](k84-proxy-repeated-go-write.md) had the same mistake, and the limit described there applies.

`not_found` still counts as a refusal, since a node [confirms it](watch-ended-by-outdated-node.md). It is wrong if the tile is removed between the two deliveries.

**Cost.** A write that meets only overload or an outage ends as `"unknown"`.

**Test.** "a write that is refused as unavailable is unknown, since a browser may have repeated it" in client/typescript/test/transport.ts.
