# K344, K345: a write that had waited inside the host still started late

**Found by** an independent model-run test of the fix of [K247](k247-late-write.md), on real processes.

**Symptom.** A node on one core was paused for 5 s with 1,000 requests in its sockets. About 300 committed 6 s late, over acknowledged writes (K344).
Requests behind 4 MiB of a `WriteStream` got their 1.9 s only when the node read on (K345).

**Cause.** The node estimated a request's age from its own stalls. The estimate ended after three ticks whether or not the backlog had been read, and it
knew nothing of the buffers of a running process.

**Fix** (`server/arrival`). A byte has arrived after each moment at which its socket had not received it. Each short read is such a moment, and one `poll`
of all sockets every 100 ms adds one for idle and for blocked connections. A new connection starts from the end of its handshake. The bound follows
the bytes through the buffer of an HTTP/2 stream and the backlog of a multiplexed connection, and becomes the deadline that forwarding passes to the owner.
A relay whose own node had become the owner gave its writes a new deadline there, and now keeps theirs.
A delay of any goroutine can only make a bound earlier. A message counts the longest wait of its parts, and not the duration of its upload.

| Rejected | Reason |
|---|---|
| A longer estimate | A larger backlog outruns it. |
| The last moment at which the connection was empty | A stream that never pauses would be refused although each request waits briefly. |
| Starting a write until its deadline | Behind a lasting backlog, each would start too late to commit in time. One that has waited 1.5 s is refused. |
| Reading the descriptor in the server | It would bypass the daemon's gate. The daemon's connection reports its reads instead. |

On a stream, only the longest pause in its reading counts; see [the refused bulk load](k345-bulk-load-is-refused.md).

**Costs.** A stream that the node does not read for 1.5 s gets `unavailable` for the requests that have waited meanwhile. A deadline may be up to
150 ms early. The node polls its sockets ten times a second. net/http exports no stream ID, so the server reads it by reflection, which a test pins.

**Not covered.** A whole request that flow control keeps in its client has not reached the host, and falls under the open part of K247. The stall estimate
stays for those that follow a pause within 200 ms.

**Tests.** `TestWriteThatIsReadLongAfterAPauseDoesNotStart`, `TestWriteBehindAFullPipelineDoesNotStartLate`, `TestRelayedWriteKeepsItsDeadlineAtItsOwnNode`, and those of package `arrival`.
