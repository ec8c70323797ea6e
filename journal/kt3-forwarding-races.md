# Two data races in forwarding

**Found by** a review of the tests. A race build of `internal/server` reported both.

**Cause.** `waitUntilSuperseded` assigned the context that its probe had captured. A forwarded watch looked at the response body after its context had ended, while the transport could still be storing it.

**Fix.** The wait has a context of its own, and the watch returns once its context has ended.

**Test.** `go test -race ./internal/server/...`.
