# The load generator

Figures are from a VM with 32 AMD EPYC vCPUs that was busy with other work throughout (load average 25 to 85), so they show
directions, not precise sizes.

## Timing a write when its event can arrive first

The watcher and the writer use different connections, so an agreed event can overtake the acknowledgement that tells the generator the
write's version. A watch also coalesces: the event may list a write that superseded ours, or one that superseded that.

| option | verdict |
|---|---|
| Put a sequence number in the value, and count any higher number as agreed | Wrong for races: a concurrent write with a higher number does not include ours. A field with a modulus has no room for it either |
| Match online, with per-key state under a lock | Exact, but needs a buffer for early events and puts locks and map lookups inside the measurement |
| Append to a history, and match afterwards | Chosen |

The analysis builds each key's graph from the `supersedes` lists, gives each listed version the time of its first agreed event, and
pushes those times to the predecessors in one pass, since timestamps are a topological order. The same graph gives the expected final
siblings. It is a pure function, tested on hand-made histories. The price is memory that grows with the run, and no live percentiles.

One case is not exact. A write of unknown outcome that surfaces has no known predecessors, so it is assumed to have superseded every
lower timestamp of its key. That weakens the check for that key and may time an earlier write too early. Retries make it rare.

## One watched side

Watching both sides doubles the heartbeats to 320,000 a second, which is not the city's load. With one watched side, writes from that
side would be timed at their own tile, which flatters them. So all writes come from the other side, except the second write of a race.
The side is drawn per overlap, because a read at the coordinator can cost more than one at the follower.

## Which pauses excuse a write

The first idea was to leave out a write if a pause of its tiles overlapped its lifetime. That biases the result: the slower a write, the
likelier it meets a pause, and a write that never completes always does. A pause now excuses a write only if it begins within 100 ms of the send.

## Making the generator cheap

The first packed run at the full city load acknowledged 26,500 writes/s, and its p50 send delay was 6.6 s: it measured the generator.
That is why the send delay is a row of every report.

| change | evidence |
|---|---|
| Skip the cells of timed reads | Overlap and tile reads took 46 s of the 175 s profile, and 19 s afterwards (one run each) |
| One pacer for every 20,000 writes/s, not 100,000 | The guess was 3 µs for a write. It was about 10 µs, with cold caches and a growing heap, so one pacer at 60,000/s could not catch up after a stall. Together with the row above, the p50 send delay fell to 0.6 and 0.2 s on a saturated machine |
| Sleep on a timerfd, not in `nanosleep` | See below |

`nanosleep` keeps the goroutine's processor until the runtime's monitor takes it away, which matters with one processor. With the
generator pinned to one core, against 6 nodes and 24 tiles (`taskset -c 27 sheaf bench --topology ... --rate 1200 --overlap-read-rate 200
--tile-read-rate 10 --duration 3s --warmup 1s`), in three alternating runs:

| | `nanosleep` | timerfd |
|---|---|---|
| acknowledgement p50, ms | 2.11, 1.63, 2.80 | 1.42, 1.45, 2.62 |
| acknowledgement p99, ms | 9.0, 8.2, 9.5 | 6.4, 3.2, 12.3 |
| send delay p50, ms | 0.115, 0.112, 0.127 | 0.066, 0.070, 0.094 |
| generator cores | 0.42, 0.42, 0.41 | 0.36, 0.38, 0.38 |

The median and the CPU improve in every pair. The tail is noise.

At saturation with `--batch 64` on the same cluster, the generator used 2.1 cores for 288,000 writes/s with their events: 7.4 µs a write
(one run). That extrapolates to 4.5 cores at 600,000/s, which no run has reached. At the city load its profile is flat, and mostly HTTP/2
system calls and goroutine wake-ups.

## Still open

A collection of the generator's heap, about 450 MB for the packed city, is the likely cause of its p99 send delay of 10 to 30 ms in the
baseline's packed runs. `GOGC=off` avoids it for a short run, but touches new pages all the time; that has not been compared.

The packed city has not yet held its full load, and the generator's p50 send delay was 0.1 to 3.5 s in those runs. In one of them,
`/proc/PID/task/*/schedstat` showed that its threads ran for 17 s and waited for a core for 62 s, so the machine was oversubscribed. That
the generator keeps its schedule at 60,000 writes/s with all reads and watchers remains to be shown on an idle machine.
