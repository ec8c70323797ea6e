# K62: the Go client aborted transfers that were progressing

**Found by** an independent model-run test of the clients.

**Symptom.** At 4 Mbit/s, neither a write of 3.6 MB nor a read of 2.4 MB could succeed.

**Cause.** `ResponseTimeout` is documented as a silence, but limited a whole read, and the upload of a write.

**Fix.** Each part of a response restarts the timeout of a read or a topology request, and postpones a watch's reconnection. The buffers of sockets and proxies hide an upload's
progress, so a write gets the time that it needs at 150 kB/s, as in TypeScript, and no ping is sent meanwhile.

A node sends one large response at a time on a multiplexed connection, and a second test showed the read behind it failing on every attempt. A part of any read's
response therefore restarts the timeouts of all reads on that connection.

**Cost.** A write of 4 MiB to a frozen node that has no successor fails after 31 s instead of 3 s.

**Test.** `TestSteadyResponseOutlastsResponseTimeout` and `TestLargeWriteHasTimeForItsUpload`.
