# The daemon: wake-ups are the cost

## Problem

A typical tile takes 30 writes a second, so nothing batches. The first daemon used a `net.UDPConn` with
read deadlines, a goroutine blocked in `fdatasync`, and two processors. A write, with its 10.8 packets and
4.1 fsyncs across the cluster, cost over 4 ms of CPU and 110 context switches. `perf` and `strace` showed
where most of the switches came from:

- Every ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs.
- With two processors, readying a goroutine wakes a second thread, which finds nothing to do.
- A goroutine in `fdatasync` holds its processor until the monitor hands it to another thread.
- The runtime polls the UDP socket for writability too, and is woken after every packet sent.
- A postponed runtime timer still wakes a thread at its old time. Every acknowledgement postpones one.

## Design

One goroutine owns the node and the socket, and sleeps on the socket itself. Others queue a function
and expire its read deadline. Letting whichever goroutine has an event run the loop was considered and
not built: it flushes once per request, runs node code under its caller's locks, and saves nothing on one
processor, where a hand-off wakes no thread.

Four changes then let a quiet node run on a single thread, plus the kernel's io_uring worker.

| change | file |
|---|---|
| one processor until the node is busy | `internal/daemon/tuner.go` |
| a private epoll instance with a timerfd | `internal/transport/poller_linux.go` |
| raw system calls on client connections | `internal/daemon/connection_linux.go` |
| the durable append through io_uring | `internal/storage/ring_linux.go` |

## What each change gains

`sheaf bench --tiles 20 --overlaps 100 --rate 600 --duration 4s --warmup 1s`, with a node binary or flag
for each variant. Context switches are from `/proc/PID/task/*/schedstat`. Each cell is the range of three
alternating runs, per write. The 32-core AMD EPYC VM was heavily loaded (load average 58 to 98), so
switches are the reliable column, and latency (p99 write-to-agreed of 9 to 54 ms) separates nothing.

| variant | CPU, ms | switches |
|---|---|---|
| none | 3.87–4.60 | 109–116 |
| only one processor | 3.53–3.74 | 77–81 |
| only the private epoll | 3.95–4.26 | 90–102 |
| only raw client calls | 4.37–4.89 | 98–108 |
| only io_uring | 4.21–4.54 | 84–95 |
| **all four** | **2.60–2.91** | **34–37** |
| all but one processor | 3.32–3.69 | 59–62 |
| all but the private epoll | 2.86–3.07 | 39–42 |
| all but raw client calls | 3.07–3.26 | 46–48 |
| all but io_uring | 3.20–3.65 | 52–57 |

Alone, only the single processor clearly saves CPU. The others pay together, because the monitor thread
stays asleep only if nothing wakes it. With four nodes pinned to each core, one profiled run of all four took
1.9 ms: 28% in the io_uring worker, 13% sending, 14% in the poller, and about 5% in the node's handling of
messages. What remains is the number of packets and fsyncs.

An idle node of the example topology used 0.11% of a core over 10 s. A node that has loaded the
2,000-tile city is 23.6 MB resident, after a peak of 67 MB while parsing.

## Ways to wait for the disk

A throwaway program answered a UDP request after a 200-byte durable write, 600 times, pinned to one core.
Two runs on the busy machine, per request:

| method | process CPU, µs | switches |
|---|---|---|
| blocking the only thread (the floor; unusable) | 429, 473 | 4 |
| a goroutine in `fdatasync`, one processor | 546, 599 | 14 |
| the same, two processors | 796, 645 | 15 |
| io_uring, `RWF_DSYNC` | 506, 519 | 8 |
| `pwrite`, then Linux AIO `fdatasync` | 335, 290 | 5 |
| Linux AIO with `O_DIRECT` | 277, 309 | 2 |

AIO looks better than the floor because a kernel worker outside the process does the sync and is not
counted. Its submission can also block on a stalled disk, and the node with it. With io_uring and a frozen
file system (`fsfreeze`), the pending write failed after 1.8 s and later ones were refused within 6 ms.
The log was on the same file system, which is why a node writes its log on another goroutine.

io_uring has two costs. Sandboxes often forbid it; the node then says so and uses `fdatasync`. And `strace`
can neither see nor delay the sync, so checking durability that way needs `--disable-io-uring`.

## Processors and heap

The first guess was to set `GOMAXPROCS` from the tile count, but one tile can take 30 or 5,000 writes a second.
The loop now samples its CPU time every 100 ms. The second guess was to add a processor at 50% utilization.
`sheaf bench --tiles 3 --overlaps 3 --rate R`, µs of CPU per write, the range of three alternating runs:

| processors | 5,000 writes/s | 60,000 writes/s |
|---|---|---|
| 1 | 233–351 | 30–33 |
| 2 | 314–458 | 31–53 |
| 4 | 345–526 | 41–55 |
| doubling at 50% | 352–539 | 38–52 |
| doubling at 80% (chosen) | 275–294 | 36–48 |

More processors make smaller batches, and so more packets and fsyncs. At saturation one processor held
92,000 to 114,000 writes/s and eight held 85,000 to 136,000, but other work was competing for the cores.
Whether growth raises the ceiling or lowers p99 on an idle machine is still to be measured.

The heap's headroom follows the allocation rate, up to 64 MiB plus 2 MiB a tile. Against `GOGC=100`, CPU
per write at saturation was 35–41 µs instead of 38–40, for up to 28 MB more. That gain is within the noise.
