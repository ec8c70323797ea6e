# K112: a gRPC retry policy applied a write twice

**Found by** an independent model-run test of the clients.

**Symptom.** A grpcio channel that retries `UNAVAILABLE` applied writes without a `sequence` twice when their node was killed, or reported committed ones as refused.

**Cause.** gRPC retries a call whose connection breaks before the response headers. The manual said that a policy never repeats a write of unknown outcome; that of 94a9312 said that policies do not apply at all.

**Fix.** A node does not apply a write without a `sequence` if its call has `grpc-previous-rpc-attempts`, and fails it with `unknown`. No failure of such a call has `Sheaf-Outcome`.
The refusal of a write without a `sequence` tells gRPC not to retry, so that it stays a refusal.

**Rejected.** Sending the headers before the write only narrows the window.

**Cost.** A policy no longer completes a write without a `sequence`, even if its first attempt reached no node. A proxy that repeats a call by itself, or removes the header, is not detected.

**Test.** `TestGRPCRetryAppliesOnlyAWriteWithASequence`.

**Gap.** Two independent model-run tests of this fix found that a repeated `WriteStream` still answered `REFUSED` for a write that its first attempt had committed.
Every failure on such a stream now has an unknown outcome, for as long as the stream lasts (`TestRepeatedWriteStreamReportsNoRefusal`).
A first version also dropped the owner's address from such a failure (`TestRepeatedWriteStreamNamesTheOwner`).
