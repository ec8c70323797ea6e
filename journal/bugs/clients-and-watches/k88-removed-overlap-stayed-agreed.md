# K88: a removed overlap stayed agreed after a watch moved to the owner

**Found by** an independent model-run test of the TypeScript client, with an apply while the watch's loop was busy.

**Symptom.** The removed overlap stayed `AGREED`.

**Cause.** The client discarded the old stream with the overlap's last, unsettled event, and the new stream never named that overlap. Only whole streams had a timeout.

**Fix.** In both clients, [each agreed overlap has an expiry that outlasts the stream](starved-overlap.md). No further change was needed.

**Cost.** None beyond that fix.

**Test.** "an overlap that a watch's next stream lacks does not stay agreed" in TypeScript, and `TestOverlapWithoutHeartbeatsExpiresOnABusyStream` for the Go client's timer.
