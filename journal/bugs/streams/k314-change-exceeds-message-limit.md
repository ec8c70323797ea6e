# K314: an accepted request became a change above gRPC's limit

**Found by** an independent model-run test of the change stream.

**Symptom.** A request of 4,180,004 bytes gave a response of 4,270,052. A stock gRPC consumer failed there after each reconnection.

**Cause.** A change adds a timestamp to each write, and nothing bounded a response. Smaller changes could exceed it too: a page with repeated keys and names decodes to many times its size, and parts were merged first and measured afterwards.

**Fix.** The owner ends a part at 256 KiB, between two changes and with an exact cursor. The called node ends a response before it would exceed 4 MiB, and sends a single larger change as `partial` fragments.
Each has its own position, so a consumer that drops duplicates loses none. `whole_changes` turns that off. JSON implies it, and so does the header `Connect-Protocol-Version`, which Connect's libraries send.

**Rejected.** Refusing such requests would break writers that follow the documented limit, and leave retained changes unreadable.

**Cost.** A gRPC consumer that had raised its limit, or a binary one without that header, now gets such a change in fragments. If it resumes between them, it gets the first ones again, with their positions.

**Test.** `TestChangesStayBelowTheDefaultMessageLimitOfGRPC`.
