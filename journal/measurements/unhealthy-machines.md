# A slow disk and a lossy link

## Real machines

Twenty one-core virtual machines hold 800 tiles, at the density of the dense city. Four generators send 24,000 writes/s for 15 s, with default settings. From about 2.5 s until the end, one machine with
40 tiles has a disk limited to 10 operations a second, or loses 30% of the packets that it sends. A probe on that machine dates the start of the fault. The tiles have left when other nodes have logged that they own all 40.
Latencies are write-to-agreed over all tiles and the whole run. The Go client retries for 10 s. **No write failed and no answer was wrong in any run.**

| Fault | Commit | Seed | The tiles have left after | p99, ms | p99.9 | Slowest |
|---|---|---|---|---|---|---|
| Disk | 6a3080a with the first three changes of [health.md](../decisions/health.md#what-variants-and-real-processes-found) | 71 | 0.80 s | 126 | 459 | 926 |
| | bb6f8ac | 72 | 0.66 s | 49 | 291 | 754 |
| | d293d46 | 73 | 0.66 s | 73 | 528 | 918 |
| | c8d0076 | 71 | 8.1 s | 1,966 | 5,210 | 8,913 |
| | c8d0076 | 72 | 10.3 s | 2,343 | 4,719 | 10,289 |
| | c8d0076 | 73 | 6.7 s | 2,654 | 5,439 | 7,471 |
| Loss | bb6f8ac | 71 | 1.11 s | 53 | 416 | 954 |
| | d293d46 | 72 | 1.40 s | 62 | 297 | 930 |
| | bb6f8ac | 73 | 1.12 s | 56 | 330 | 639 |
| | 6a3080a with those three changes | 71 | 3.94 s | 92 | 416 | 1,950 |
| | c8d0076 | 71 | never | 2,753 | 6,717 | 8,094 |
| | c8d0076 | 72 | never | 373 | 2,441 | 6,259 |
| | c8d0076 | 73 | never | 5,276 | 7,963 | 8,782 |

The targets of 1 s and 3 s are met from d293d46 on. The healthy p99 also fell between these commits, so only the times and the far tail compare the responses. Three more runs are left out, because their fault
began before the load or at its end.

## One host

Commit bb6f8ac on an eight-core virtual machine that also ran four other clusters, one run each. No write failed.

```sh
sheaf bench --tiles 20 --overlaps 60 --nodes 5 --machines 5 --duration 14s --warmup 2s --fault KIND:m1@2s-13s
```

| Kind | The tiles have left after, ms | Slowest write, ms |
|---|---|---|
| `slow-disk` | 675 | 689 |
| `stalling-disk` | 683; they returned once, and left at the next stall | 679 |
| `full-disk` | 281 | 285 |
| `packet-loss` | 1,332 | 992 |
| `client-port` | 672 | 670 |
| `cut` | 227 | 236 |

`sheaf verify` injected 55 of these faults and slow backups on the same machine, judged the limits of 41, and found no violation.
A run with all faults and two nodes on each machine found one of P8: during a `cut`, four reads in a row through the former owner's sibling failed, over 2.2 s. A node searched for a successor only if it took
itself for the owner. It now does so after any failed call.
