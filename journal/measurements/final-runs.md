# The last runs on one host, and 100,000 fresh seeds

All hosts are 32-core AMD EPYC virtual machines. No checked value was wrong in any run. Times are write-to-agreed, in ms. [The manual](../../docs/reference/performance.md#the-city) has the packed city on an idle host.

## A contended host

These alternated while the machine's cores waited for its host for 46 to 869 s in each run, less from one run to the next.

| p99 | 6f7d712 | b100e08a |
|---|---|---|
| Packed city at 60,000 writes/s | 62, 63, 40 | 62, 31, 19 |
| At 240,000 | infinite, infinite, 1,139 | 1,376, 360, 103 |
| At 480,000 | not run | infinite, infinite, 1,245 |
| Regional layout; its floor | not run | 141, 53, 42; 94, 41, 49 |
| The slowest of a killed machine's 40 tiles, of 20 machines | 198, 232, 190 | 238, 190, 172 |

## Faults on an idle host

These ran f9507965. No write of the three killed sites failed.

| Regional layout, a site killed for 8 s | Runs |
|---|---|
| p99 before | 36, 36, 36 |
| Outage of the slowest tile | 469, 463, 512 |
| p99 from 2 s on, with all reads agreed | 58, 58, 59 |
| p99 in the 14 s after its restart | 56, 56, 58 |

The packed city ran once through each of two faults:

- **300 tiles cut off for 20 s.** 500 tiles failed over, so no overlap waited for the heal. The client made no retries, and 5,433 of its writes ended as unknown. The p99 was 14. After the heal, the busiest second had 1.4 times the steady bytes.
- **2% loss, and pauses of 500 ms.** No write failed. The p99 was 477, and 175 for the writes whose own tiles were running. 98.6% of the reads were agreed.

## Seeds

Two of the 100,000 seeds from 6100000000000 failed at d12a101d. Neither lost a write or gave a wrong answer, and neither has been traced.

| Seed | Failure |
|---|---|
| 6100000031433 | P8: after the loss of a machine in a restored cluster, an overlap is not agreed within a minute |
| 6100000099087 | P6: an idle cluster sends 213 packets in a second, against a limit of 180 |

## The independent check

A model-written checker that shares no code with `sheaf verify` judged 79 runs at e447cdc1, with 3.9 million write requests and 3,506 faults. It saw no lost write, false `AGREED`, second winner of a claim, gap in changes or wrong replay.
Nine runs exceeded time limits on a loaded host. In one, two tiles listed two deleted keys after a restore that the tiles read next lacked. A purge between the reads would explain that, but it was not confirmed.
