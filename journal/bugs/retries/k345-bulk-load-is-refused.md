# K345's fix: a healthy node refused a bulk load

**Found by** an independent model-run test of the [fix of K345](k344-backlog-outruns-stall-estimate.md), on real processes.

**Symptom.** 64 streams sent small writes as fast as flow control allowed. A quarter or more of 1,920,000 were refused as late. 0971154d commits all.

**Cause.** The node grants each stream a window of about 10,000 small writes, and refused whatever had waited in it for 1.5 s.

**Fix.** Of a request's wait in the buffers of a stream or multiplexed connection, only the longest interval without a read counts (`arrival.ReadPauses`).
A paused process and a pipeline without results, which were the triggers of K247, K344 and K345, are such intervals. Unary calls count their whole wait.

A later independent test saw 9 to 43% refused on client links of 2 to 10 Mbit/s: a full pipeline's results left as one batch, and the node read nothing meanwhile. They now leave 256 at a time.
On a downlink of 2 Mbit/s, refusals fell from 47,797 of 60,000 to 0. On an uplink with a queue of 6 s, 0 and 3,175 remained in two runs, against 4,945; that part is open (`stream_on_slow_link_is_refused.py`).

**Rejected.** A smaller window would move the same wait into the client, and net/http cannot shrink the window of a running stream.

**Cost.** As in 0971154d, a request on a stream that the node keeps reading can start more than 1.9 s after its arrival. Its sender gets responses meanwhile,
and cannot tell this wait from one in its own send buffer. A sender that gives up on it must cancel the stream or use a `sequence`; that is the open part of K247.

**Tests.** `TestFlowControlRefusesNoWrite`, `TestSlowReaderOfResponsesHasNoWriteRefused`, `TestRequestCountsTheLongestPauseOfItsWait`. `test/knownbugs/network/stream_backlog_delays_write.py` shows the open part.
