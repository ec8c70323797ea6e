# K86: a Go client that was paused while its watch opened agreed on old events

**Found by** an independent model-run test of the clients, with SIGSTOP for 5 s after the watch's request had left.

**Symptom.** Old events were delivered as `AGREED`.

**Cause.** The client counted an event's age from its fastest response. After the pause, the oldest buffered event set that baseline.

**Fix.** [The age counts from the request](watch-behind-standing-delay.md), which precedes the pause. No further change was needed.

**Cost.** None beyond that fix.

**Test.** The case "before the first response" of `TestWatchTrustsNoEventThatAgedInASuspend`.
