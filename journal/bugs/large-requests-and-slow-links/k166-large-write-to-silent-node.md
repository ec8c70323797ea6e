# K166: a large Go write outlasts `ResponseTimeout`

**Found by** a model that compared the manual with the promises of 94a9312.

**Symptom.** A write of 3 MB to a silent node is still waiting after 10 s, with a `ResponseTimeout` of 2 s.

**Cause.** Since [K62](k62-slow-transfers-aborted.md), a write also gets the time for its upload at 150 kB/s, because buffers hide its progress.

**Fix, for a direct connection.** The node reports every 100 ms that parts of a large write are arriving, and each report restarts the client's timeout. The allowance then covers only 64 KiB.
A ping on a second connection was rejected without building it: on a saturated link it queues behind the upload, which would bring K62 back.

**Still open** through a proxy, which may buffer the whole request, and at a node of 6f7d712. A proxy that has taken the request and forwards it slowly over one connection, as an SSH tunnel does,
shows the client what a frozen node shows: all bytes are acknowledged, and neither that connection nor a second one gets an answer. Any shorter timeout therefore fails that upload on every retry.

**Test.** `TestSlowUploadOutlastsResponseTimeoutUntilItStops`. `large_write_to_silent_node` in `test/knownbugs` is expected to fail, with a mock of the previous release.
