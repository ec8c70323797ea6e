# The server's and the client's tests run on a fake clock

**Problem.** The server's timeouts of 1 s were real, so a stall of the host failed its tests ([earlier repairs](../bugs/tests/tests-on-a-busy-host.md)).
Five tests of unknown names and forwarded errors, run 20 times in a process that was stopped for 1.2 s after every 30 ms, failed 10 times.

| Option | Result |
|---|---|
| Inject a clock into the server | Not built. The server reads the time or sets a timer in about 50 places, and `net/http` would keep the real clock. With real sockets, a test cannot tell when to advance |
| `testing/synctest` with in-memory connections | Chosen. No failure in the same 100 runs. The product only gains a dial function. The client's package takes 3 s instead of 22 s |

Three tests had excused the answers that a stall causes, and no longer do. A stall that the product causes takes no fake time,
so the limit on the CPU time of one iteration of the event loop remains.

**What the fake clock needed.**

| Symptom | Cause | Change |
|---|---|---|
| A stalled forwarded watch hung its test | A goroutine waited for a `sync.Mutex` whose holder waited for a write. That does not count as blocked, so the clock stood | `wait.Lock` for the three mutexes that are held during a write |
| "select on synctest channel from outside bubble" | The client pooled calls, with their channels, in a global | The pool belongs to the client |
| Pipelined writes under faults never ended | The fake node took no time, so an injected disconnection preceded every response of a long queue | It takes 20 µs for each request. The server's test disk takes 2 ms, for the like reason |
| The race detector aborted with `CHECK failed: tsan_rtl.cpp:346` | In Go 1.26, `maybeRunChan` runs a due timer on the receiver's thread in the bubble's one race context ([golang/go#78156](https://github.com/golang/go/issues/78156)) | One thread under the detector. CI splits the server's tests over four processes. `asynctimerchan=1` would avoid that path, but `synctest` refuses it |

**Still on the real clock:** `TestCommandEndsIfItsCallerIsCutOff`, which needs the kernel's `TCP_USER_TIMEOUT`. It passed its one run with the stops above.

**Wrong guess.** Stops of 1.5 s after every 0.7 s were expected to fail the old tests. They passed: a call is in flight for about a millisecond.
