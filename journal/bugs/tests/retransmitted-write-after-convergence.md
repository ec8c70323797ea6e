# `sheaf verify` reported P2 for a write that TCP delivered late

**Found by** one run of `TestUnhealthyMachinesCountAsFailed/client-port` on a very busy host. Its report was not kept, so this is the only cause that was found, and not proven to be that run's.

**Reproduction.** 86 runs on one or two shared cores showed no P2 violation; the starved ones never reached the fault. A busy host lengthens the fault, which waits for the status, and the time between the two final
phases. With a fault of 7.7 s and a pause of 4 s between the phases, 9 of 10 runs failed, with "changed from X to Y with no write". With faults of 3 and 4 s, none of 36 did.

**Cause.** The verifier's clients. A write without a producer was sent at 1.6 s, as the port began to drop packets, and its call failed at 5.6 s. The kernel kept retransmitting on the closed
connection, with exponential backoff. The sixth retransmission arrived at 14.8 s, after the tiles had been read as converged, and the node committed it. P2 held, since the writes had not stopped.

**Fix.** The clients set `TCP_USER_TIMEOUT` to the call's timeout, as the Go client already does. No rule of the checker has changed. The same ten runs then passed.

**Undone.** The late write was the product's bug [K247](../retries/k247-late-write.md). The node now resets such a connection, and the clients set no option.
