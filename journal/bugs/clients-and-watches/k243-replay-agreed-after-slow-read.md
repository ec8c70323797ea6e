# K243: an agreed replay lacked writes older than 350 ms after a slow read

**Symptom.** With `sheaf archive --timeout 500ms` and peer delays of 20 to 450 ms, 149 cells of agreed replays lacked a write that had been acknowledged over 350 ms earlier.

**Cause.** The recorder counted the 350 ms from an event's send. The event's read may have begun a whole timeout earlier, so the true bound was 350 ms plus `--timeout`.

| Option | Result |
|---|---|
| Assume that each read took the whole timeout | Right, but from 350 ms on nothing is agreed, even on fast links. It remains the rule for an event without the field below. |
| Date the read in every agreed event | Adds 2 or 3 bytes to the events of all watchers, and sends the previous Go client's decoder to its slow path. |
| `expires_in_ms`, only with `include_expiry` | Chosen. A forwarding node already has the expiry on its own clock, so it computes the field again. |

An agreed event that is recorded 350 ms or more after its read began is now `unverified`.

**Tests.** `TestAgreedIntervalIsMeasuredFromTheStartOfTheRead` and `TestAgreedEventHasItsExpiryOnlyOnRequest`.
