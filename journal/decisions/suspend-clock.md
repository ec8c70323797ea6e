# A clock that counts suspends

## Problem

Go's monotonic clock is `CLOCK_MONOTONIC`, which stops while Linux is suspended. After a resume, a node took its lease and its queued
events for fresh, and the Go watch did the same with the responses in its socket. Either could show an old state as agreed.

## Options

The costs are from `BenchmarkRead` in `internal/platform/bootclock`, as multiples of `time.Since`, in three runs on a busy virtual machine.

| Option | Cost | Verdict |
|---|---|---|
| `clock_gettime(CLOCK_BOOTTIME)` for each reading | 10 | Go uses the vDSO only for its own two clocks. The event loop reads the clock for each submitted function, and a watch response three times. |
| The greater of the wall and the monotonic clock's advance | 2 | Each forward step of the wall clock would fire every timeout of a node. It is the client's fallback on other systems, where it only makes events late. |
| Read `CLOCK_BOOTTIME` when the wall clock has jumped against the monotonic one (chosen) | 2 | A suspend causes such a jump. So does a step, which the system call tells apart. |

## The first response of a watch

Changing the clock was not enough. A watch counts an event's age from its stream's fastest response. If the machine is suspended before the
first response is read, all buffered responses are equally late, and none looks so. The client now replaces such a stream.

## Limits

- A suspend goes unnoticed if the wall clock is set back by the same duration, within 1 ms, before the next reading.
- A hypervisor that pauses a guest and hides that from all of its clocks defeats any local clock.
- Go's timers omit the suspend. A watch that receives nothing after a resume reports the silence after the rest of its two heartbeats.
- The tests inject the clocks. No machine was really suspended.
