# A gRPC hedging policy cannot be made safe for writes at the server

**Problem.** A hedging policy sends a second attempt while the first is in flight. If the first is refused, for example by an overloaded
node, while the second commits at another, the caller sees `Sheaf-Outcome: refused` for a write that was applied. This follows from
reading `handleWrite`. It was not reproduced, because grpc-go has no hedging.

Only later attempts carry `grpc-previous-rpc-attempts`, and they carry it under a retry policy too. The first attempt is byte for byte an ordinary call.

| Option | Result |
|---|---|
| Report no gRPC write with a `sequence` as refused | Every gRPC caller loses the distinction between refused and unknown. |
| Apply no marked attempt | Retry policies stop working for writes with a `sequence`, which the manual promises. |
| State the limit | No default configuration has a hedging policy, and neither shipped client hedges writes. |

**Decision.** The manual states the limit. A write without a `sequence` is safe already, because its later attempts are never applied.
