# What 0.7.0 costs on one large machine

**Method.** `sheaf bench --tiles 2000 --overlaps 40000 --nodes 12 --machines 4 --rate RATE --duration 8s --warmup 3s` on an otherwise idle 32-core AMD EPYC virtual machine.
0971154d and d042e0c3 ran alternately, three times each, each with its own generator. The host was contended during the first pair. No write failed, and no checked value was wrong.

| Writes/s | Write-to-agreed p99, ms: 0971154d | d042e0c3 | CPU time for a write, µs: 0971154d | d042e0c3 |
|---|---|---|---|---|
| 60,000 | 17.8, 9.8, 9.2 | 13.9, 9.9, 10.4 | 215, 241, 239 | 224, 242, 243 |
| 240,000 | 154, 71, 80 | 96, 64, 61 | 56, 57, 58 | 55, 57, 57 |
| 480,000 | 2,146, 1,589, 1,368 | 1,458, 741, 709 | 30, 28, 28 | 27, 28, 27 |

At the city's load the p99 and the CPU time are within the runs' spread, with about 1% more CPU time in the two quiet pairs. At higher loads the p99 is lower in each pair.
These figures are the sum of the fixes and the work on speed; they do not separate the two.
