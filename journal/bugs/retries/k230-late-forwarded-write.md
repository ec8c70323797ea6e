# K230: a forwarded write applied seconds after its node had failed it

**Found by** an independent model-run test on real processes, which dropped the packets of one TCP connection between two nodes. 6f7d712 has it too.

**Symptom.** A node failed 20 forwarded writes at 2 s with an unknown outcome, and the owner acknowledged later writes of the same keys. TCP then delivered the
first ones, which replaced the later values: at 6.7 s after 5 s of loss, and at 13.3 s after 12 s. The contract allows a late effect only under a new owner.

**Cause.** The call carried a relative timeout, which the owner counted from the arrival.

| Option | Verdict |
|---|---|
| Abort the connection at the timeout (`SO_LINGER` 0) | Fails the other calls on it. Does not cover a relay between sites, or the socket buffer of a paused owner. |
| A deadline on the wall clock | Safety would depend on synchronized clocks. |
| A deadline on the owner's monotonic clock (chosen) | Needs only the bound on clock rates that leases need. |

**Fix** (`server/forward/start_deadline.go`). Each response carries the owner's process ID and clock. The next batch carries the time that this clock has certainly
reached by the writes' deadline, if it runs at 4/5 of the sender's rate or more. The owner's event loop refuses a batch from that time on, and so does any other process.
If the connection breaks earlier, the node reports the unknown outcome only at the deadline, when the tile has another owner, or when the process has ended.

**Costs.** The first write to a node, and the first after 3 s without one, takes a second round trip. A batch must start within 0.9 to 1.5 s, not 1.9 s.

**Not covered.** An owner of the previous release ignores the deadline. A stream that fails a write early because it delays a refusal, and a caller that stops waiting, may
still see it start until its deadline. A client's own connection has no such deadline: the node counts from the arrival, and only a `sequence` orders a producer's later writes.

**Tests.** `TestRetransmittedWriteDoesNotReplaceALaterOne` fails without the deadline. `TestOwnerStartsNoWriteAfterTheStartDeadline`, `TestUnansweredWriteFailsOnlyOnceItCannotStart`.
