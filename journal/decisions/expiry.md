# Every tile expires every value, by its own elapsed time

**Problem.** A silent sensor still gave PROCEED after 8 minutes. An expiry must never be early under any wall clock, must be the same on both
sides of an agreed version, and must happen although the writer is cut off.

| Option | Result |
|---|---|
| Filter at read time | One agreed version has two values. |
| Compare the write's timestamp with the wall clock | Early or late by the difference of two clocks, without bound. |
| An ordinary write that marks the value | It has a later version, so it hides a concurrent refresh. |
| Only the writer expires | The reading of a cut-off tile stays fresh at all others. |
| A flag on the same write, which any tile commits after holding the value for the TTL | Loses to a refresh wherever the two meet, and is idempotent. |

**Decision.** The last; package `core/expiry` has the mechanism. A tile's time is the monotonic clock, bounded by the wall clock or else
divided by 1.1, because either may be wrong. The log carries it across failovers, so elections cannot postpone an expiry for ever.

The flag can lie below a purge's floor. The first join dropped such a value when only one side had the flag, since the two entries differed.
The join now compares the write and not the flag; a property test covers it.

| Values that expire at once in one tile | CPU for each | Late by |
|---|---|---|
| 1,000 | 2.2 µs | 170 ms |
| 200,000 | | under 1 s |
| 1,000,000 | 4.1 µs | 2.1 s |

These come from `go test ./internal/core/expiry -bench .`, with simulated commits of 10 ms. On three real processes, 8 single values were
flagged 58 to 202 ms late at the neighbour. A value with a TTL costs its owner about 130 bytes.

**Both clocks fast.** `sheaf verify` slews both clocks of a machine by 8.3%, which the simulator did not, and saw a TTL of 700 ms end after 683.
One machine cannot tell that from health. A margin of a tenth, at most 300 ms, now covers TTLs up to 3 s; the figures above precede it. Longer
TTLs still ended early (K222): in the simulator, a TTL of 120 s ended after 119.3 s at a slew of 1%.

| Option | Result |
|---|---|
| A margin of a tenth of every TTL | Over 1 s late in a healthy cluster from a TTL of 9 s on. |
| A backup's elapsed time as the witness | Alone it fails when the time daemons of all machines slew at once, as after a step of their common server. It was [added later](../bugs/agreement/k450-fast-oscillator.md), for a fast oscillator. |
| `CLOCK_MONOTONIC_RAW` instead of the monotonic clock | Not built. It has the oscillator's error, which the time daemon would have corrected: at 50 ppm a TTL of one day ends 4 s early. |
| `CLOCK_MONOTONIC_RAW` as a second witness | Chosen. The tile subtracts what the monotonic clock has gained on it. That needs no message and no format change, and costs one system call for each step. |

A minimum of the two clocks at each step would add up the errors of reading them, so the driver reports gains only in units of at least 1 ms.
A slow oscillator makes an expiry late by its error. Early expiry then needed an oscillator that is fast and a wall clock that is just as fast, for long
enough to use up 350 ms: an hour at 100 ppm without any time daemon.

The same review found that a wall clock which had jumped forwards confirmed the whole step of a fast monotonic clock. It now confirms nothing of that step.

**Limits.** Time without an owner does not count, and a restore starts the time again: both err towards late.

**Observation times.** `observed_at_ms` is compared only with other observation times, never with a node's clock, which may be the wrong one.
A time in the future therefore blocks its key until a write without one, which the refusal says. Values beyond the year 9999, such as
microseconds, are refused.

**A false suspend.** With that margin, one `sheaf verify` run still saw 700 ms end after 655, just after a slew began. A stale clock reading
at the stamp was the first guess, and wrong: each datagram renews it. The injector slewed the monotonic clock but not the boot clock. After
4 s of a slow slew, the next step of the wall clock made the node add the difference as a suspend. The kernel slews both clocks alike, so the
injector now hides the boot clock, as it does for a frozen one.

## Tile time that falls

A randomized run expired a value at 2 s of its TTL of 4 s. A log rewrite with no stamped value holds no tile time, so an owner that restarted on the trimmed log began again at 0.
Its successor had also loaded the earlier records, took the greater of both times, and so added 14 s to every age. A lower time now replaces the earlier one, and voids the earlier stamps.
Logging the time in every rewrite would have cost each tile without a TTL a record.
