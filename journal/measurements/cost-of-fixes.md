# The cost of the fixes between 94a9312 and 6f7d712

94a9312 and 3cc750c ran alternately on the packed machine, with no warm-up run. Each cell lists all three runs, and no run had a wrong value.

| Run | Figure | 94a9312 | With the fixes |
|---|---|---|---|
| Healthy | Write-to-agreed p50, ms | 6.2, 3.9, 3.8 | 5.9, 4.2, 4.1 |
| | Write-to-agreed p99, ms | 30.2, 15.7, 11.9 | 27.4, 17.9, 18.4 |
| | CPU per write, µs | 257, 284, 286 | 263, 282, 286 |
| | Resident memory of the median node, MB | 283, 324, 327 | 332, 333, 336 |
| | Start of the cluster, s | 4.1, 2.9, 2.9 | 4.2, 4.2, 4.1 |
| 300 tiles cut off for 10 s | From the heal until all overlaps agree, ms | 188, 201, 264 | 406, 253, 389 |
| | Failed writes, of 1.4 million | 97, 111, 108 | 142, 94, 187 |
| 2% loss and 500 ms pauses | Write-to-agreed p99, ms | 125, 126, 133 | 132, 137, 133 |

```sh
city="--tiles 2000 --overlaps 40000 --nodes 20 --machines 20 --warmup 3s"
sheaf bench $city --duration 20s
sheaf bench $city --duration 25s --cut-tiles 300 --cut-at 3s --heal-at 13s
sheaf bench $city --duration 20s --degraded
```
