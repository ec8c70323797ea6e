# KT11: `sheaf verify` judged the refusal of 100 ms at 400 ms

**Found by** an independent model-run review of the tests.

**Symptom.** A node that always took 350 ms to refuse a write passed P5.

**Cause.** The probes prove only that no stall exceeded 150 ms, so each deadline gets 300 ms of tolerance.

**Fix.** From 20 judged refusals on, their median must meet the 100 ms with no tolerance. A stall that the probes miss delays single refusals, not half of them. The simulator holds each one to 100 ms.

**The other parts.** The verifier's clients [no longer avoid K247](../retries/k247-late-write.md). It still misses the planted write below a watermark, which needs a message that is delayed for over 5 s after a purge; a scenario of the simulator detects that one.

**Test.** "an isolated node refuses most of its writes after 110 ms" in `check/promises_test.go`.
