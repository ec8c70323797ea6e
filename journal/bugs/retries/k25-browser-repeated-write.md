# K25: a committed write was reported as refused in a browser

**Found by** an independent model-run test of the clients, in Chromium behind a layer 4 load balancer.

**Symptom.** The TypeScript client reported the outcome `"refused"` for a write that had committed.

**Cause.** Chromium repeats a POST whose keep-alive connection closes without a response. The first delivery had committed, another node refused the second
as `unavailable`, and the client took that refusal to cover the attempt.

**Fix.** A transient refusal, an unknown token, or a refusal that says that the tile has dropped the result, leaves the outcome unknown until the owner answers for the sequence. That holds in Node.js too,
since a proxy can do the same. The [Go client](k84-proxy-repeated-go-write.md) had the same mistake, and the limit described there applies.

At first `not_found` still counted as a refusal. A later independent model-run test removed the tile between the two deliveries, and added the field before a delayed one.
The client now withdraws such a request, as after a failed precondition. Without the tile that is impossible, so the outcome is unknown.

**Cost.** A write that meets only overload or an outage, or names an unknown tile, ends as `"unknown"`. An unknown strip or field costs a commit.

**Test.** "a write that is refused as unavailable is unknown, since a browser may have repeated it" and "a write that gets not_found is …" in client/typescript/test/transport.ts.
