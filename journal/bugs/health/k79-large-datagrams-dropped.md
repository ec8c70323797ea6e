# K79: a link that drops large datagrams

**Found by** an independent model-run test of network faults.

**Symptom.** Every batched write of an owner was aborted, with no failover and `/readyz` at 200.

**Cause.** Probes, health queries and empty appends are small, and passed.

**Fix.** An abort while the backups answer starts a health check in which every third query is padded to a full datagram. The loss of those gives the verdict `packet_loss`, and the tiles leave.

**Cost.** Such a check sends about 80 kB more. A link that drops large datagrams only towards the node gives no verdict.

**Tests.** `TestTilesLeaveANodeWhoseLinkDropsLargeDatagrams`.
