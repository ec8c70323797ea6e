# K76: gRPC retry policies never applied

**Found by** a model-run review of the journal.

**Symptom.** A grpc-go client with a retry policy for `UNAVAILABLE` made one attempt.

**Cause.** Connect flushes the headers before every error, and gRPC retries only a Trailers-Only response.

**Fix.** An error before the first message goes out as one HEADERS frame that ends the stream. A write with an unknown outcome keeps its headers, because a retry could apply it twice, or report a refusal although the first attempt committed.

**Cost.** None is known. A policy also [repeats a call whose connection broke](k112-grpc-policy-repeats-write.md).

**Test.** `TestGRPCErrorIsTrailersOnlyUnlessAWriteMayHaveApplied`.
