# KT3: two data races in forwarding

**Found by** a model-run review of the tests.

**Symptom.** A race build of `internal/server` reported both.

**Cause.** `waitUntilSuperseded` assigned the context that its probe had captured. A forwarded watch looked at the response body after its context had ended, while the transport could still be storing it.

**Fix.** The wait has a context of its own, and the watch returns once its context has ended.

**Cost.** None is known.

**Test.** `go test -race ./internal/server/...`.
