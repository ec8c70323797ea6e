# Dead machines filled the peer socket's send buffer

**Found by** an independent model-run test, as a suspicion. It was then shown with a network namespace for each node, and with the send buffer set to what the usual
`net.core.wmem_max` of 208 KiB grants a process without `CAP_NET_ADMIN`.

**Symptom.** With 24 dead neighbours, 100 of 1,446 writes failed at a tile whose three replicas were running. With 12, 12 of 2,336 failed, and with 6 none.

**Cause.** The kernel holds the packets for an address that does not answer ARP for 3 s, and charges them to the socket. It then refused the packets for the backups.

**Fix.** A peer that has left 8 packets unanswered for 0.5 s gets one a second while over half of the buffer is in use, and none above three quarters. No write then
failed with 24 or 48 dead neighbours.

**Rejected.** Limiting only datagrams. By calculation, the handshakes alone hold about 18 kB for each dead peer.

**Cost.** One `getsockopt` for each packet to a silent peer. `send_error` also counts the packets that are held back.

**Limit.** The first 0.5 s are not limited. That matters only if the neighbour entries of many machines vanish at the moment of their failure.

**Tests.** `TestSilentPeerIsThrottledOnlyWhileTheSendBufferIsHalfFull`, `TestHandshakeWithASilentPeerLeavesAFullSendBufferAlone` and `TestBufferUsageCountsHeldPackets`.
