# The roofline of one large machine

## What the machine can do

An otherwise idle 32-core AMD EPYC VM; `peerbench/run.sh -d 1s -r 1 fdatasync udp`, one run. Those two configurations were last in commit e8af78c.

| resource | cost |
|---|---|
| one fsync of a preallocated file, alone | 162 µs, and 92 µs of CPU |
| 16 writers | 26,800 fsyncs/s in total, at 553 µs each: the disk serves them in turn |
| a datagram to a sleeping thread | 61 µs of CPU; a round trip takes 141 µs |
| a datagram with 64 in flight | 8.4 µs of CPU |

## How the costs were counted

```sh
go test ./test -run '^$' -bench CostPerWrite -benchtime 1x   # SHEAF_BINARY selects the version
```

It runs `sheaf bench` for 6 s. For 4 of them, `perf stat` counts the nodes' system calls, context switches and page faults, and their
own metrics count allocations. Everything is divided by the acknowledged writes, so it includes the reads and the heartbeats: 2.7 watch
heartbeats and 0.17 overlap reads for each write at the city's rate. The VM has no cycle counter, so CPU time stands in for cycles.

Commit d250a01 and d0b58e1 ran alternately, each with its own generator. A cell is the median of three runs, with the worst in
parentheses. **The machine was busy** (load average 60 to 390), and tracing adds to each system call. The rates and CPU times are therefore
worse than those of measurements/performance-packed.md, and the packed counts, which depend on the size of the batches, hold only for these rates.

## One process for each tile, lightly loaded

100 nodes at 3,000 writes/s. Few writes find a batch. The floor is the path of floor-probes.md: the nodes receive a request, an append, its
acknowledgement and a push, and send five messages. Three disks are written, each with one call. Each arrival and each fsync wakes one
thread, which at the prices above is 4 × 61 + 3 × 92 µs.

| per write | floor | d250a01 | d0b58e1 |
|---|---|---|---|
| CPU, µs | 520 | 2,120 (2,250) | 4,150 (4,160) |
| fsyncs | 3 | 3.2 (3.2) | 3.2 (3.2) |
| peer packets | 3 | 8.2 (8.2) | 8.7 (8.7) |
| context switches | 7 | 24 (24) | 85 (86) |
| system calls | 12 | 66 (67) | 149 (149) |
| of these, `epoll_pwait` |  | 22 (22) | 29 (30) |
| `recvmmsg` | 3 | 23 (23) | 28 (28) |
| `sendmmsg` | 3 | 6.5 (6.5) | 6.5 (6.6) |
| `futex` |  | 0.27 (0.29) | 28 (29) |
| `nanosleep` |  | 0.43 (0.45) | 39 (39) |
| allocations | 0 | 81 (81) | 118 (120) |
| allocated bytes |  | 7,820 (8,120) | 15,300 (15,500) |
| page faults |  | 1.2 (1.2) | 1.8 (1.8) |

The disk is at its floor, and the CPU at four times its own. The floor leaves out what the product also does: two datagrams that prove
agreement, the second backup, and the heartbeats' rounds. That explains 8 packets instead of 3.

Wake-ups are the gap. 24 of them at 61 µs and three fsyncs would be 1,750 of the 2,120 µs; that is an estimate from the prices, not a
profile. Each iteration of the event loop also calls `recvmmsg`, whatever woke it, so at least 15 of the 23 calls find nothing. The
baseline's extra 60 switches match its `futex` and `nanosleep` calls, which are the Go scheduler's (wake-ups.md).

## The packed city

12 nodes. Unbatched, 60,000 writes/s would need seven times the disk, so everything depends on batches, and the floor of each count is
near zero. The useful bounds are the machine's:

| per write | limit at 60,000/s | limit at 600,000/s |
|---|---|---|
| fsyncs | 0.44 | 0.044 |
| CPU, if the generator leaves 24 cores | 400 µs | 40 µs |

| per write | 60,000/s, d250a01 | d0b58e1 | saturation, d250a01 | d0b58e1 |
|---|---|---|---|---|
| acknowledged writes/s | 59,800 (59,700) | 53,600 (42,700) | 304,000 (278,000) | 85,500 (82,300) |
| CPU, µs | 178 (197) | 209 (258) | 38 (40) | 121 (136) |
| fsyncs | 0.1 (0.15) | 0.025 (0.034) | 0.0054 (0.0065) | 0.015 (0.016) |
| peer packets | 0.59 (0.67) | 0.51 (0.58) | 0.15 (0.15) | 0.45 (0.45) |
| context switches | 1.5 (1.9) | 0.97 (0.99) | 0.19 (0.19) | 0.53 (0.55) |
| system calls | 4.1 (5.4) | 3.4 (3.7) | 0.46 (0.47) | 1.8 (1.9) |
| of these, `epoll_pwait` | 0.77 (1.0) | 0.76 (0.84) | 0.093 (0.096) | 0.4 (0.41) |
| `recvmmsg` | 0.85 (1.1) | 0.21 (0.3) | 0.051 (0.052) | 0.14 (0.14) |
| `sendmmsg` | 0.26 (0.34) | 0.055 (0.086) | 0.018 (0.019) | 0.041 (0.044) |
| `futex` | 0.72 (0.95) | 0.48 (0.51) | 0.073 (0.076) | 0.26 (0.27) |
| `nanosleep` | 0.5 (0.53) | 0.27 (0.29) | 0.063 (0.066) | 0.15 (0.16) |
| allocations | 26 (28) | 72 (87) | 11 (11) | 38 (45) |
| allocated bytes | 4,400 (4,430) | 12,200 (15,400) | 2,250 (2,350) | 7,730 (9,120) |
| page faults | 0.022 (0.022) | 0.61 (0.89) | 0.0093 (0.0096) | 0.48 (0.5) |

- **At 60,000/s the new version makes more system calls and four times the fsyncs.** It keeps its batches small, which is what lowers
  the latency (packed-tail.md), and it stays within a third of the disk. The baseline fell behind the schedule here, which also enlarged its batches.
- **At saturation the CPU is the limit, not the disk:** 38 µs against the 40 that 600,000/s allows, with an eighth of the fsyncs that the disk
  could serve. With less than half a system call per write, that time should be mostly in user space. 11 allocations of 2.2 kB in all remain.
- **Page faults fell by a factor of 28 to 50** (page-faults.md), and allocations to about a third.

A write waits on average for half of the block in flight and then for its own, twice, at about 0.5 ms each when 12 nodes share the disk.
With the messages between them, the floor under load is a p50 of about 3 ms.

## What the first profile showed

`perf record -g` over all nodes at commit a9e0843, on a busy machine. The event loops had 48% of the CPU, system calls 24%,
HTTP handlers 17%, the collector 7%, and page faults 6% (18% at saturation). No function had more than 5% of its own. The top ones
did little more than load a field, which pointed to cache and TLB misses. packed-node.md lists what was done about it.

**Wrong guesses.** The busiest node was expected to saturate first, but all nodes used 0.7 to 1.3 cores, because heartbeats and reads
are spread evenly. The collector was expected to be the tail, but with `GOGC=off` the p99 rose from 91 to 160 ms (one run each): every
allocation then touches a new page, which a VM must also fault in on its host.

## What is left

- A quiet node wakes 24 times for each write. One heartbeat round for all unchanged overlaps of a pair of nodes would remove some of them.
- 81 allocations for a write on a quiet node were counted and not attributed.
- One event loop owns an overlap, and at saturation the busiest node's loop is full before the others (packed-tail.md).
