# K66, again: Go writes left their connection after their context and RetryTimeout had ended

**Found by** an independent model-run test of the clients.

**Symptom.** Calls that were cancelled, or older than `RetryTimeout`, were sent and committed.

**Cause.** A call was checked when it left its tile's queue. It could then wait in the connection, during a dial or behind a full window. An attempt that was abandoned there was still sent too.

**Fix.** The connection checks each unsent call before a batch leaves (`client/write_recall.go`). If one has expired, all unsent first attempts of its tile return to the queue, since they may name its sequence. The queue fails that call alone.
The TypeScript client checks before each attempt, and has no such buffer.

**What failed.** The first version gave the recalled bytes to all tiles, and one of three got 5% of the commits. The second left the recalled sequences as gaps, which filled that tile's window. A tile now keeps its bytes, and reuses those sequences.

**Not changed.** Bytes that the socket has taken cannot be recalled, and 128 merged requests hold thousands of calls. The first report's limit of 128 calls after a cancellation therefore does not hold.
Keeping it would limit a key to 128 calls for each commit latency, which took the busiest key's [median from 41 ms to 3.8 s](../../decisions/merged-requests.md).
A repeated attempt keeps its sequence and all its members, so it leaves the connection unsent only once all of its calls have expired.

**Cost.** While a backlog exceeds `RetryTimeout`, each batch encodes up to 256 KiB again.

**Test.** `TestCallThatExpiresInItsConnectionIsNotSent`, `TestRepeatedAttemptIsNotSentAfterItsCancellation` and `TestRecalledTilesKeepTheirSharesAndTheirOrder`.
