# K345's fix: a healthy node refused a bulk load

**Found by** an independent model-run test of the [fix of K345](k344-backlog-outruns-stall-estimate.md), on real processes.

**Symptom.** 64 streams sent small writes as fast as flow control allowed. A quarter or more of 1,920,000 were refused as late. 0971154d commits all.

**Cause.** The node grants each stream a window of about 10,000 small writes, and refused whatever had waited in it for 1.5 s.

**Fix.** Of a request's wait in the buffers of a stream or multiplexed connection, only the longest interval without a read counts (`arrival.ReadPauses`).
A paused process and a pipeline without results, which were the triggers of K247, K344 and K345, are such intervals. Unary calls count their whole wait.

A later independent test saw 9 to 43% refused on client links of 2 to 10 Mbit/s: a full pipeline's results left as one batch, and the node read nothing meanwhile. They now leave 256 at a time.
On a downlink of 2 Mbit/s, refusals fell from 47,797 of 60,000 to 0. On an uplink with a queue of 6 s, 0 and 3,175 remained in two runs, against 4,945.

**Slow responses.** There the client's window updates waited in the uplink's queue, the results could not leave, and the full pipeline stopped reading. A slow reader of responses also made a write start seconds after its arrival (K247).
A `WriteStream` now encodes each result at once, and keeps only the bytes (`server/response_backlog.go`). From 1 MiB of those it withholds the stream's `WINDOW_UPDATE` frames (`quota/stream_credit.go`), and still starts every request that is on its way.
Only at 12 MiB, or while the node's memory for responses is used up, does it stop reading and refuse what then waits.

| Uplink, in single runs on a busy host | Refused before | Now |
|---|---|---|
| 2 Mbit/s, 150,000 writes | 2,801 | 0 |
| 700 kbit/s, 25,000 writes | 8,773 | 0 |

The backlog alone would only postpone the pause of a long stream. The withheld credit first ended a stream whose client was within a message for 30 s, so each part of the responses now extends that deadline.
The third goroutine of a stream showed no cost: `BenchmarkWriteStream` took 12.4, 13.3 and 12.5 µs of CPU time for each write before, and 11.9, 13.0 and 13.3 after; with 32 requests in a frame 5.9, 5.9 and 5.8, and 5.4, 5.6 and 6.7.

**Rejected.** A smaller window would move the same wait into the client.

**Cost.** As in 0971154d, a request behind others that the node commits slowly can start more than 1.9 s after its arrival. Its sender gets responses meanwhile,
and cannot tell this wait from one in its own send buffer. A sender that gives up on it must cancel the stream or use a `sequence`; that is the open part of K247.
The backlogs of slow readers take [half of the memory for responses](k493-backlogs-refuse-large-reads.md) from reads.

**Tests.** `TestFlowControlRefusesNoWrite`, `TestSlowReaderOfResponsesHasNoWriteRefused`, `TestStalledResponsesDelayNoWriteThatHasArrived`, `stream_on_slow_link_is_refused.py`, `slow_reader_delays_write.py`, `TestResponseBacklogWaitsAtItsBounds`, `TestRequestCountsTheLongestPauseOfItsWait`. `test/knownbugs/network/stream_backlog_delays_write.py` shows the open part.
