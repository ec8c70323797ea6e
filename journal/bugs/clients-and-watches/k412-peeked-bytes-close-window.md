# K412: the Go client deadlocked its connection during a large response

**Found by** an independent model-run test of the clients. A change for speed had caused it; no release has it.

**Symptom.** With `net.ipv4.tcp_rmem` at the common default of 87380, 17 of 60 reads of 1 MB hung for about a second, until the client went through another node. The connection stayed dead.

**Cause.** To [save acknowledgements](../../decisions/delayed-acknowledgements.md#peeking), the client left up to 4 KiB of read bytes in the socket. They can pin a coalesced socket buffer of 80 KiB, which the kernel counts whole.
The window stayed closed, so no segment arrived that would have caused their discard.

**Fix.** The peeking is deleted. A bound on the socket's memory would have ended this case, but the mechanism rested on further details of the kernel's accounting.

**Cost.** A node handles about 5% more TCP segments under the regional load: 2,040 a second instead of 1,930, by the measurement that introduced the peeking.

**Test.** `peeked_bytes_close_receive_window.py`.
