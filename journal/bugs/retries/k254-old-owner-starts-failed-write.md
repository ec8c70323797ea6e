# K254: an owner of 6f7d712 started a forwarded write that had failed

**Found by** an independent model-run test of the manual's caveats, with mixed releases.

**Symptom.** An upgraded node failed 20 forwarded writes after 1.9 s. TCP delivered them at 6.7 s, and they replaced later, acknowledged writes.

**Cause.** That release ignores the start deadline of [K230](k230-late-forwarded-write.md), and the forwarding node's kernel kept retransmitting.

**Fix** (`server/forward/previous_release.go`). Until cluster version 6, a connection that carries writes discards its data when it is closed. If a batch has
no answer at its deadline and the connection has unacknowledged data, the node closes it.

Refusing to forward writes without a sequence was rejected. It would fail every plain HTTP client behind a load balancer for the whole upgrade, and would
leave a write with a sequence free to replace another producer's.

**Cost.** The other calls on that connection fail with it, and their writes have an unknown outcome.

**Not covered.** Bytes that have left this host: the old owner counts from when it reads them, as it does for its own clients ([K247](k247-late-write.md)).

**Test.** `TestOwnerOfThePreviousReleaseGetsNoFailedWrite`. Its first form blocked the owner's whole port and passed without the fix, because the tile failed over.
