# K51: clients held memory outside every limit

**Found by** an independent model-run test of limits.

**Symptom.** Idle connections, unread write streams, one large read or malformed reads took a node to two or three times its memory limit. Open watches kept `receiving_bytes`, and 7,000 unfinished writes took over 1 GiB.

**Cause.** Messages below 64 KiB and the calls themselves were not counted. A committed write left its limit before its response was sent. An unused limit admitted any size. Lists were decoded before their length was checked, and a multiplexed connection kept its largest buffer.

**Fix.** Messages count from 8 KiB, and `call_bytes` counts each call with its decoded request. A stream's writes count as `response_bytes` until they are answered. A stalled sender is evicted under contention, like a stalled reader, and every unfinished message and blocked response has 30 s. The only response may take a fifth of the memory limit. Lists are counted before they are decoded, and an idle connection frees its buffer. An oversized multiplexed write is skipped and refused, where it used to close the connection.

A model-run review of the promises found that `call_bytes`, a quarter of the memory limit, came on top of the third for messages. The five limits now share that third as `client_bytes`. An excess evicts the stalled clients of all of them.

**Cost.** While `call_bytes` is full, messages have a twelfth of the memory limit. A node with 256 MiB admits about 2,600 calls or 1,000 forwarded watches, and refuses a forwarded JSON response above 8 MiB. Under a memory limit below 8 GiB a forwarded watch has a smaller window, down to 32 KiB, which slows large snapshots on long round trips.

**Not fixed.** HTTP/2 buffers up to 512 KiB for each write stream that the node has stopped reading, and 2 MiB for each connection. A smaller window would make large forwarded writes miss their deadline. These buffers, the connections, and what a sole large message or the headroom of small ones takes beyond its limit come on top of the third.

**Tests.** `client_memory_test.go`, `TestCallsAndMessagesTogetherTakeAThirdOfTheMemoryLimit`, `TestMultiplexedConnectionEndsAfterAnOversizedFrameUnlessItIsAWrite`.
