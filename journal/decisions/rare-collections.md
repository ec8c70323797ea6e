# Collections on one core start early, and are rarer

## Problem

In the first national run, 115 stalls of the event loop above 100 ms in 90 healthy seconds were mostly CPU time, and came with a garbage collection. One lasted 925 ms and caused a failover.
A node had about 125 MB of live heap and a goal of 210, and collected about every 19 s. Nodes with a collection in a window of 15 s had 1.5% of their writes above 60 ms at the median, and the others 0.7%.

Marking took about 90 ms of CPU time, normally on the background worker at a quarter of the processor. In the profiles, assists and idle marking had about the time of the stalls,
and the assists were in the loading of tiles, checkpoints, scrubs and large reads. The runtime's pacer explains that: it sizes the runway for the average allocation rate, and
after four steady cycles starts only 4 MiB below the goal (`trigger` in `runtime/mgcpacer.go`). A burst of that size must then finish the marking at once.

A wrong guess was that `debug.SetGCPercent` blocks the loop until a collection ends. It only takes the heap's lock.

## Options

| Option | Result |
|---|---|
| Find and spread each burst | Not built. There are at least four sources, and any new one would bring the stall back. |
| A higher goal, and `runtime.GC` from another goroutine | Not built. It sweeps the whole heap while it stays runnable, so the scheduler would not poll the network. |
| **A higher goal, and `GOGC=0` for one allocation (chosen)** | The cycle starts at once, and the restored goal revises its assist ratio. |

Two further changes make collections rarer. The heap of a one-core node may reach 300 MB instead of 200, and a large heap aims at an interval of a second for each live megabyte.
The buffers of renewals, confirmations and the change history are reused.

## Each change alone

Six nodes of the regional layout ran on one host, each with one processor, for 110 or 150 s. The figures are from `GODEBUG=gctrace=1`.

| Change | Before | After |
|---|---|---|
| Reused buffers: MB allocated by a node in a second | 2.9 | 2.2 |
| The larger heap, with those: seconds between two collections of a node | 20 to 43 | 60 to 80 |
| Its resident memory, median and largest, MB | 244, 261 | 302, 362 |
| The early start, while each node also allocates 12 MB at once every 2 s: collections with more than 20 ms of assists | 24 of 58 | 0 of 24 |
| The longest assists of one collection, ms | 88 | 3.7 |
| Write-to-agreed p99 and p99.9 of those two runs, side by side, ms | 83, 144 | 78, 104 |

The last three rows also include the larger heap, which changes the number of collections and not their runway.

## On separate machines

| Healthy load | Node-seconds, about | Stalls above 100 ms that were at least 45% CPU time |
|---|---|---|
| Before, on 252 machines | 23,000 | 115 |
| After, on 84 and on 24 machines, with other changes too | 16,000 | 3 |

The other stalls began evenly over the collector's cycle. On the 84 machines the median node had 330 to 380 MB, and the largest 458 with a site down.

## While a node has extra tiles

A survivor of a [site's outage](takeover-cost.md) has no time to spare for the marking, and the load of 40 tiles brings its next collection forward. On the national layout, the slowest survivor spent 150 ms of its first 3 s on one.
With three processes whose survivors had a third of a core, each collection in the outage raised the p99 from 170 ms to over 1 s, for two seconds.

A one-core node now has twice the headroom while it owns or loads an eighth more tiles than it prefers. It collects when they have returned, and keeps the higher goal until then, since the heap may be above the ordinary one.

| Five pairs of concurrent runs on a busy host, with an outage of 13 s | Before | After |
|---|---|---|
| p99 from 2 s after the kill to the restart, ms | 537, 967, 795, 172, 913 | 162, **2,343,** 168, **520,** 191 |
| Largest resident memory, MB | 319, 344, 328, 335, 339 | 366, 383, 368, 368, 358 |

The two slower runs had no collection in the outage. One had stalls at 30% of the heap's goal, whose cause was not traced, and the other a slow takeover. In a long outage the collections are half as frequent,
and the heap may reach twice 300 MB less the live part, within the runtime's memory limit.

## What remains

- The background worker still takes the processor for 10 to 20 ms at a time.
- A checkpoint encodes the whole cluster state, which is 19 MB in the national layout, and copies it twice.
- A write still causes about 20 allocations, reads and heartbeats included. No remaining site has more than a tenth of the bytes.
