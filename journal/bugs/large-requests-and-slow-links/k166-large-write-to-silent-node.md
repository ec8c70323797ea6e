# K166: a large Go write outlasts `ResponseTimeout`

**Found by** a model that compared the manual with the promises of 94a9312.

**Symptom.** A write of 3 MB to a silent node is still waiting after 10 s, with a `ResponseTimeout` of 2 s.

**Cause.** Since [K62](k62-slow-transfers-aborted.md), a write also gets the time for its upload at 150 kB/s, because buffers hide its progress.

**Not fixed.** This is a cost of the fix for K62. Nothing has been tried beyond the attempts in that entry.

**Test.** `large_write_to_silent_node` in `test/knownbugs` is expected to fail, with a mock node.
