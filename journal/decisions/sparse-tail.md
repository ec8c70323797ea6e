# The tail of the sparse layouts

## Problem and method

On 500 machines the p99 write-to-agreed had become worse than that of c8d0076: 38 ms against 30 with a process for each machine, and 128 against 104 with a process for each tile.
The tail lay on the machines of the busiest overlaps. A tenth of the city has no such overlap, so these runs on 50 machines raise its busiest one to as much as 4,600 writes/s.

As in [dense-tail.md](dense-tail.md), a throwaway build of 7963f2f switched its settings every 2 s within one run. Each row is 8 to 12 s. Balancing was off, except in the dense layout.
Compare rows only within a series. The busiest overlap's p99 rests on a few stalls, so its p90 is the better guide.

## Causes

- A slow machine saturates with a load that keeps a fast one 70% busy. The machine that the busiest tile lands on therefore decides the p99 of a run.
- The paced cycle delays every step of a write. A busy tile with few peers needs only its requests batched, and the later steps then follow in the same batches.
- With a process for each tile, the busiest process used just under the 0.15 cores from which it was paced. Its limits of 500 µs for requests and 1 ms before a yield count
  elapsed time, most of which the other processes took.
- Each paced iteration woke the runtime's monitor thread, which then polled every 20 µs.

## Series

The latencies are p50, p90 and p99 in ms. "Before" is the rule of 7963f2f. "All" is an admission interval of up to 12 ms, a time slice of 10 ms, and a wake-up of the monitor thread at most every 50 ms.
It starts the cycle at 70% instead of 65%, unless a row says otherwise.

| Series | Variant | Busiest overlap | Other writes |
|---|---|---|---|
| 1: sparse, 4,600/s within one node | before | 6.4, 11, 21 | 6.6, 12, 21 |
| | no pacing | 4.0, 11, 27 | 6.4, 11, 22 |
| | admissions up to 6 ms apart, and the cycle from 75% | 5.0, 8.3, 18 | 6.6, 11, 19 |
| 2: sparse, 4,600/s between two nodes | before | 15, 25, 43 | 6.2, 12, 23 |
| | no pacing | 10, 32, 59 | 6.2, 12, 27 |
| | only admissions, up to 8 ms apart | 12, 19, 57 | 6.2, 11, 23 |
| 3: the same | before | 11, 17, 33 | 5.2, 8.6, 16 |
| | all | 11, 16, 30 | 5.2, 8.6, 14 |
| | without the limit on the monitor thread, which saves two points of the busiest nodes' CPU | 12, 19, 38 | 5.4, 9.2, 17 |
| | without the time slice | 10, 16, 34 | 5.2, 8.6, 16 |
| 4: a process for each tile, 1,500/s | before | 45, 101, 151 | 6.2, 17, 57 |
| | A: admissions up to 8 ms apart | 35, 95, 156 | 6.4, 16, 50 |
| | A, and every process cycles | 41, 77, 146 | 6.8, 19, 52 |
| | A, and one batch of the client in each round trip | 41, 132, 225 | 6.4, 16, 66 |
| | A, and a time slice of 0.2 ms | 56, 141, 233 | 6.6, 21, 80 |
| | A, and a time slice of 10 ms | 30, 72, 116 | 6.2, 14, 43 |
| 5: a process for each tile, 1,000/s | before | 17, 70, 172 | 5.8, 13, 41 |
| | all | 15, 35, 86 | 5.9, 12, 32 |
| | without the limit on the monitor thread | 16, 37, 72 | 5.9, 12, 32 |
| | without the time slice | 19, 72, 172 | 5.9, 13, 40 |
| | with admissions up to 28 ms apart | 16, 33, 66 | 5.8, 12, 33 |
| | B: with the default slice for the io_uring workers | 12, 26, 57 | 5.8, 12, 28 |
| | C: with a yield after 5 ms instead of 1 | 13, 34, 75 | 5.8, 11, 28 |
| 6: a process for each tile, 4,600/s | before | 284, 554, 799 | 6.8, 25, 101 |
| | all, B and C | 66, 161, 241 | 6.8, 19, 63 |
| | D: the same with the cycle from 65% | 54, 108, 178 | 7.0, 19, 61 |
| | D, with requests still limited to 500 µs | 86, 184, 249 | 7.0, 21, 72 |
| | **D, and a process cycles from 0.09 cores** | 57, 112, 151 | 7.0, 20, 57 |
| 7: sparse, 4,600/s between two other nodes | before | 9.2, 16, 29 | 5.8, 11, 22 |
| | D | 8.6, 15, 28 | 5.8, 11, 20 |
| 8: dense, as four of the ten generators saw it | before | | 17, 32, 57 |
| | all | | 16, 29, 54 |
| | all, with the cycle from 65% | | 16, 29, 52 |
| | the same without the admission interval | | 15, 29, 59 |

The bold row was chosen, with 0.1 cores, and with half the admission interval as the limit both for requests and before a yield.

## Wrong guesses

- *The cycle is the regression.* It costs the busiest overlap 2 to 5 ms of its p50, but the p99 is worse without it.
- *Four processes on a core should all cycle.* The quiet ones have nothing to batch, and the p90 of their writes rose from 17 to 23 ms. Aligning their cycles changed nothing.
- *The client holds writes too briefly.* Fewer batches gained nothing, so the client is unchanged.
- *The rarer collections cost CPU time.* `GOGC=100` used 2 to 3% more in both layouts.
- *`SCHED_BATCH` or a nice value of 5 would do what the time slice does.* Neither gained anything, nor did a slice of 100 ms.
