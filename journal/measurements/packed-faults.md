# The packed city under faults, at 6f7d712 and 3a5f9e5

6f7d712 and 3a5f9e5 ran alternately on the packed machine, with no warm-up run. Each cell lists all three runs, and no run had a wrong value.

| Run | Figure | 6f7d712 | 3a5f9e5 |
|---|---|---|---|
| Healthy | Write-to-agreed p50, ms | 8.3, 3.6, 4.0 | 5.3, 3.7, 4.2 |
| | Write-to-agreed p99, ms | 29, 13, 18 | 26, 11, 21 |
| | CPU per write, µs | 236, 287, 288 | 269, 292, 287 |
| | Resident memory of the median node, MB | 279, 333, 335 | 333, 336, 339 |
| | Start of the cluster, s | 5.5, 4.0, 4.1 | 4.4, 4.2, 4.2 |
| 300 tiles cut off for 10 s | From the heal until all overlaps agree, ms | 664, 191, 227 | 281, 245, 186 |
| | Failed writes, of 960,000 | 249, 115, 106 | 111, 110, 89 |
| | Overlap reads agreed, % | 95.88, 96.03, 96.02 | 96.02, 96.02, 96.03 |
| 2% loss and 500 ms pauses | Write-to-agreed p99, ms | 148, 123, 144 | 135, 144, 165 |
| | Overlap reads agreed, % | 99.78, 99.88, 99.86 | 99.86, 99.83, 99.84 |

```sh
city="--tiles 2000 --overlaps 40000 --nodes 20 --machines 20 --warmup 3s"
sheaf bench $city --duration 10s
sheaf bench $city --duration 16s --cut-tiles 300 --cut-at 2s --heal-at 12s
sheaf bench $city --duration 20s --degraded
```
