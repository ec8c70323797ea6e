# K247: a write started seconds after its caller had given up

**Found by** an independent model-run test of the manual's caveats, on real processes.

**Symptom.** A write waited in a paused node's socket, or TCP retransmitted it after a cut of 5 s. It committed 5 to 6.5 s late, and 20 of 20 keys
went back from an acknowledged "occupied" to "free".

**Cause.** The deadline counted from when the process read the request, and a connection outlived a cut by minutes.

**Fix.**

- `server/arrival.go` notes every 100 ms that the process runs. What it reads within 200 ms after a stall counts from the stall's beginning.
- A connection ends after 3 s in which its client was out of reach: by keepalive probes, by a poll of `TCP_INFO` while responses are unacknowledged, and by `TCP_SYNCNT` during the handshake.
- A call of `Write` does not start once its caller has canceled it or closed the connection.

| Rejected | Reason |
|---|---|
| `tcpi_last_data_recv`, or `SO_TIMESTAMP` | They give the age of the newest bytes, so a client that keeps sending hides its old ones. |
| One keepalive probe, for a bound of 2 s | One lost packet would reset an idle connection. |
| `TCP_USER_TIMEOUT` | It also ends a client that only reads slowly. |

**Costs.** An idle connection exchanges one probe a second. A cut of 3 s resets every connection across it, watches included. After a pause of 1.5 s a node refuses
writes for 200 ms, as `unavailable`. A client that half-closes after its request is refused. The client port no longer offers Multipath TCP, whose sockets lack these options.

**No fix.** A request that a proxy or the network holds back, and then delivers on a healthy connection, is byte for byte a fresh one. Only a `sequence`
or a precondition can tell the two apart. The same holds for a cut below 3 s.
`test/knownbugs/network/proxy_delays_write_without_sequence.py` shows it. The waits inside the host are [K344](k344-backlog-outruns-stall-estimate.md), and [slow responses](k345-bulk-load-is-refused.md) no longer cause one.

**Flow control has no fix.** Take two clients whose window the node has kept closed for 5 s. One has queued a write 5 s ago, and given up. The other blocks its producer, and makes the same write when the window opens.
Both send the same bytes at the same times, so the node must refuse both or start both. The second is every bulk load that lasts over 1.9 s.

**Earlier requests of a stream** are the same case, one buffer later; `stream_backlog_delays_write.py` shows it. The node does know how long such a request has been on its host, and has three options:

| Option | Result |
|---|---|
| Refuse it after 1.5 s | Built. A healthy node [refused a quarter of a bulk load](k345-bulk-load-is-refused.md) that 0971154d commits. |
| Shrink the window, so that less waits in the node | Not built. The same write then waits in the client, and starts just as late. Each new stream also brings a whole window, and one over HTTP/1.1 has none. |
| Refuse it only if its key was written meanwhile | Not built. A neighbour's write has only a wall-clock timestamp, and streams that share keys would refuse each other. So would one stream's own writes of a key, unless each cell stored which stream wrote it. |

A sender that gives up on a write must therefore cancel its stream, or use a `sequence` or a precondition.

**Tests.** `TestWriteThatHasWaitedInASocketDoesNotStart`, `TestConnectionEndsBeforeItsRequestIsRetransmittedLate`, `TestRequestsAfterAStallCountFromItsBeginning`.
The clients of `sheaf verify` no longer discard their abandoned requests themselves, which had hidden this bug (KT11).
