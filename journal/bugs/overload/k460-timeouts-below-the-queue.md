# K460: timeouts below a node's own queue sustained its overload

**Found by** a developer who traced the expected failure of KT2 in the simulator.

**Symptom.** Six nodes with 600 tiles had the CPU time for 125 datagrams a second, and needed about 15. A failover, or a few surveys, filled their sockets with 1 s of datagrams.
They stayed full for the two minutes of the run, without any client. Tiles had no owner, and redundancy never returned.

**Cause.** No retransmission timeout exceeded 500 ms, and a round trip through two such queues took 2 s. Every append and query was sent four times, and an election began its next round before the answers to the last had arrived.

**Fix.** While a node's own lag lasts, each of its timeouts is at least three times that lag, up to 3 s; see `link.Link.getLagTimeout`. The lag counts only as far as it has lasted, so [pauses](k490-pauses-count-as-a-queue.md) lengthen no timeout.

| In the simulator, after the site's return | Seeds | Queues empty and tiles back |
|---|---|---|
| Before | 3 | not after 80 s |
| Longer timeouts and slots for elections only | 3 | not after 80 s: repeated appends filled the queues |
| Twice the lag | 4 | within 60 s on three |
| Three times the lag | 4 | within 60 s on all |

**Cost.** A node that lags by 200 ms or more repeats a lost datagram after three times its lag instead of at most 500 ms, and probes a silent node less often. Its timers can outlast the overload by 3 s, and that of such a probe by 6 s.
While its lag lasts, it gives each better candidate of an election three such timeouts, up to 9 s.

**What is left of KT2.** With the CPU time for 100 datagrams a second, the same repair still takes over a minute; `return_of_slow_site` in `test/knownbugs` is expected to fail. An expiry is a commit, so it is late on a node that commits late.

**Test.** `TestOverloadByAFailoverEnds` in `test/knownbugs`.
