# The first touch of a page

## Problem

The same commit ran twice as fast on one VM as on another of the same kind, and had a p99 of 5 ms where the floor is under 1 ms
(peer-comparison.md). The guesses were the processor tuner, the collector and the kernel's scheduler. `/proc/PID/task/*/schedstat` ruled
out the last: threads waited for a core for 1% of their run time.

Timing each iteration of the event loop showed about four iterations a second that took 8 to 10 ms, on a backup that did nothing but copy
bytes into new log pages. A throwaway C program then touched 1 GiB, 2 MiB at a time, twice in a row:

| p50 for 2 MiB | first run | second run |
|---|---|---|
| one huge page | 9,318 µs | 74 µs |
| 512 small pages | 1,408 µs | 949 µs |

A VM's host backs guest memory on first use, 4 KiB at a time, at about 18 µs each. Clearing one huge page takes 512 such faults, in the
kernel, where the Go runtime cannot preempt the goroutine. Memory that the guest has used before is 125 times cheaper, which is why a VM
that "had already been under load" was faster. (The small pages of the first run mostly reused such memory.) A heap grows until its
first collection at the final size, so with a large `GOGC` a node touches new memory for its first minute.

This also explains two earlier surprises: huge pages showed no gain (packed-node.md), and `GOGC=off` made the p99 worse (roofline.md).

## Options

| option | verdict |
|---|---|
| no huge pages | the same 18 µs for each 4 KiB, spread out: at 200 MB/s of growth, most of a core on the event loop. Not built |
| touch the whole reservation at start | gigabytes resident on every node. Not built |
| populate ahead of the heap, on other threads | chosen: `internal/hugepage/prefault_linux.go` |

The prefaulter samples the heap's size every 100 ms, and touches one second of growth above it, but not beyond the
collector's goal. It does nothing below the first huge page (96 MiB on a one-tile node), for a heap that is not growing, or on one core.
The reservation is now 768 MiB for each of up to three cores, because a node with a million keys outgrew 768 MiB.

The first version called `MADV_POPULATE_WRITE` (commit cd84366). The owner's loop then still stopped for 13 to 22 ms about once a second
while the heap grew. `perf` showed no sample of the loop during those stalls, and the prefaulter in every millisecond of them. The call
holds the process's mmap lock, and the allocator maps more metadata for every few megabytes of heap. A fault from user mode takes only the
lock of its own mapping, so the workers now add 0 to one word of each page. That keeps a processor during the fault, hence their limit.

## Gain

peerbench at 60,000 writes/s, the backup's loop over one second, on a busy machine:

| | time in iterations above 1 ms | longest iteration |
|---|---|---|
| without (three seconds) | 29 to 44 ms | 8.6 to 10.8 ms |
| with (two seconds) | 0 | 0.3 to 0.5 ms |

The change from `MADV_POPULATE_WRITE` removed the owner's iterations above 5 ms on that machine (none in five runs after the preload). On an idle VM
that had already been under load, the two versions did not differ, as expected where faults are cheap.

In a saturated packed city on the same machine the first version took 9% of the nodes' CPU, which the event loops and the handlers paid before.
